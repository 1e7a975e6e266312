// What a report says of the browser. The whole user agent would take four times the room.

// Each browser also names those that it descends from, and Android names Linux, so the order matters.
const BROWSERS = ['Edg', 'EdgA', 'SamsungBrowser', 'OPR', 'CriOS', 'FxiOS', 'Firefox', 'Chrome', 'Version'];
const SYSTEMS = ['Android', 'iPhone', 'iPad', 'CrOS', 'Windows', 'Mac', 'Linux'];

/** @param {{userAgent: string, connection?: {type?: string}}} of */
export function platform({userAgent, connection} = navigator) {
  const browser = BROWSERS.map(name => userAgent.match(`${name}/\\d+`)?.[0]).find(Boolean)?.replace('Version', 'Safari');
  const kind = ['wifi', 'cellular', 'ethernet'].find(kind => kind == connection?.type); // only Chromium on Android and ChromeOS tells
  return {Client: [browser, SYSTEMS.find(name => userAgent.includes(name))].filter(Boolean).join(' '), Kinds: {browser: kind}};
}
