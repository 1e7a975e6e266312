// Looks into a recording, with ffmpeg.
import assert from 'node:assert/strict';
import {execFileSync, spawnSync} from 'node:child_process';

/** Its tracks are the titles of those that have frames. */
export function probe(file) {
  const {streams, format} = JSON.parse(execFileSync('ffprobe', ['-count_packets', '-show_streams', '-show_format', '-of', 'json', file], {stdio: 'pipe'}));
  const titles = streams.filter(stream => stream.nb_read_packets > 0).map(stream => stream.tags.title);
  return {title: format.tags.title, seconds: Number(format.duration), tracks: [...new Set(titles)].sort()};
}

/** Fails unless every frame of every track decodes with no complaint. */
export function decodes(file) {
  const {status, stderr} = spawnSync('ffmpeg', ['-v', 'error', '-i', file, '-map', '0', '-vsync', '0', '-enc_time_base:v', '1/1000', '-f', 'null', '-'], {encoding: 'utf8'});
  assert.deepEqual([status, stderr], [0, '']);
}
