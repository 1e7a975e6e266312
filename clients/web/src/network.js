// What a browser says of its network.

/**
 * Calls moved whenever the device turns to another kind of network, as from Wi-Fi to 4G. Only Chromium on Android and ChromeOS tells.
 * @type {(moved: () => void, signal: AbortSignal) => void}
 */
export function onNewNetwork(moved, signal) {
  const {connection} = /** @type {{connection?: EventTarget & {type?: string}}} */ (navigator);
  let type = connection?.type;
  connection?.addEventListener('change', () => { // it also comes with each new guess at the speed
    if (connection.type != type && connection.type != 'none') moved();
    type = connection.type;
  }, {signal});
}
