// Brings all that a call needs into the browser's cache, before there is a token. ../index.d.ts documents it.
import {DOWNLOAD_ADVICE, startWorker, workletURL} from './files.js';
import {CallError} from './http.js';

/** @type {typeof import('../index.js').prefetch} */
export async function prefetch({files, progress} = {}) {
  const worker = startWorker(files); // only it knows its own files, wherever a bundler has put them
  const loaded = new Promise((resolve, reject) => {
    worker.onerror = () => reject(new Error('the Worker could not be loaded'));
    worker.onmessage = ({data}) => {
      if (data.do == 'progress') progress?.(data.share);
      if (data.do == 'loaded') resolve(null);
      if (data.do == 'failed') reject(new Error(data.message));
    };
  });
  try {
    // A worklet is a script, and a page's policy may allow that and no fetch. So this one is loaded as a call would, into a context that never runs.
    await Promise.all([loaded, new OfflineAudioContext(1, 1, 48000).audioWorklet.addModule(workletURL(files))]);
  } catch (error) {
    throw new CallError('download', `${/** @type {Error} */ (error).message}. ${DOWNLOAD_ADVICE}`);
  } finally {
    worker.terminate();
  }
}
