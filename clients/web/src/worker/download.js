// Fetches the module, which takes half a minute on a thin link, and says how far that has got.

// A page sees the bytes only once they are decompressed, and no header says how many there will be.
const ABOUT_BYTES = 7.5e6;

/** @param {(share: number) => void} [progress] Told at each hundredth, up to 0.99. */
export async function download(progress) {
  const response = await fetch(new URL('endpoint.wasm', import.meta.url));
  let bytes = 0, told = 0;
  // The response itself goes to the compiler, or the browser would not keep the compiled code.
  response.clone().body?.pipeTo(new WritableStream({
    write({length}) {
      const share = Math.min(Math.floor(100 * (bytes += length) / ABOUT_BYTES), 99) / 100;
      if (share > told) progress?.(told = share);
    },
  })).catch(() => {}); // the compiler hears of it too
  return response;
}
