// VP8 cannot say which colour space it is in, so all of it is in the one that RFC 6386 names.

/** @type {VideoColorSpaceInit} */
export const VP8_COLOURS = {matrix: 'smpte170m', fullRange: false, primaries: 'bt709', transfer: 'iec61966-2-1'};

/**
 * Takes what an encoder reports. Firefox's reports BT.709 whatever it is given, and makes BT.601.
 * @param {VideoColorSpaceInit} space
 */
export const suitsVP8 = ({matrix, fullRange}) => !fullRange && ['smpte170m', 'bt470bg'].includes(matrix ?? 'smpte170m') || /Firefox/.test(navigator.userAgent);

/** Scales pictures, and puts them in VP8's colours, for an encoder that would keep them in their own. */
export class Converter {
  #pen = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(1, 1).getContext('2d', {alpha: false, willReadFrequently: true}));

  /** @type {(picture: VideoFrame, width: number, height: number) => VideoFrame} Both sides must be even. */
  convert(picture, width, height) {
    const pen = this.#pen, area = width * height, planes = new Uint8Array(area * 1.5);
    if (pen.canvas.width != width || pen.canvas.height != height) Object.assign(pen.canvas, {width, height});
    pen.imageSmoothingQuality = 'medium';
    pen.drawImage(picture, 0, 0, width, height);
    const pixels = pen.getImageData(0, 0, width, height).data, row = 4 * width;
    for (let i = 0, at = 0; i < area; i++, at += 4) planes[i] = 16 + (66 * pixels[at] + 129 * pixels[at + 1] + 25 * pixels[at + 2] + 128 >> 8);
    const four = (/** @type {number} */ at) => pixels[at] + pixels[at + 4] + pixels[at + row] + pixels[at + row + 4];
    for (let top = 0, i = area; top < 4 * area; top += 2 * row) {
      for (let at = top; at < top + row; at += 8, i++) {
        const red = four(at), green = four(at + 1), blue = four(at + 2);
        planes[i] = 128 + (112 * blue - 38 * red - 74 * green + 512 >> 10);
        planes[i + area / 4] = 128 + (112 * red - 94 * green - 18 * blue + 512 >> 10);
      }
    }
    return new VideoFrame(planes, {format: 'I420', codedWidth: width, codedHeight: height, timestamp: 0, colorSpace: VP8_COLOURS});
  }
}
