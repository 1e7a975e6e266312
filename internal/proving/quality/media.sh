#!/bin/sh
# media.sh OUT [grass]: makes the film and the speech from files of four Debian packages, which it downloads and does not install.
# Their authors and licences are in docs/quality.md, and in full in OUT/copyright.
set -eu
out=$1 root=$(mktemp -d)
trap 'rm -r "$root"' EXIT
mkdir -p "$out"
(cd "$root" && apt-get download -qq forensics-samples-files python3-imageio pocketsphinx-testdata codec2-examples && for deb in *.deb; do dpkg -x "$deb" .; done)
cat "$root"/usr/share/doc/*/copyright >"$out/copyright"
calm=$root/usr/share/forensics-samples/original-files/movie1/VID_20191220_170832.mp4
busy=$root/usr/lib/python3/dist-packages/imageio/resources/images/cockatoo.mp4
# Ten seconds that loop: a phone held still, a swing, a camera that moves about, and a swing back.
bounce='scale=1280:720:flags=lanczos,setpts=N/30/TB,fps=30,trim=end_frame=40,split[f][r];[r]reverse[b];[f][b]concat,loop=4:80,setpts=N/30/TB,fps=30,format=yuv420p'
set -- "${2:-}" -i "$calm" -t 7 -i "$busy"
scene="[0]$bounce,split[c1][c2]; [1]format=yuv420p,minterpolate=30,setpts=N/30/TB,fps=30[m]; [c2]trim=start_frame=65,setpts=N/30/TB,fps=30[c3];
  [c1][m]xfade=slideleft:0.5:5[x]; [x][c3]xfade=slideright:0.5:9.5"
if [ "$1" = grass ]; then # a hard film: a photograph full of detail, in a hand that sways and turns
  set -- grass -i "$root/usr/share/forensics-samples/original-files/pic1/IMG-20191006-WA0002.jpg"
  scene="scale=1600:1200:flags=lanczos,format=yuv420p,loop=300:1,setpts=N/30/TB,fps=30,rotate=0.03*sin(2*PI*t/5),crop=1280:720:160+100*sin(2*PI*t/10):240+60*sin(2*PI*t/2.5)"
fi
shift
ffmpeg -v error -y "$@" -filter_complex "$scene,format=yuv420p,
  drawtext=font=monospace:text='PUMP 7 S/N 48213-B 230V 1.8A':fontsize=20:fontcolor=black:box=1:boxcolor=0xd8d8d0:boxborderw=8:x=80+20*sin(2*PI*t/5):y=600+10*cos(2*PI*t/10),
  noise=c0s=3:c0f=t" -frames:v 300 -f rawvideo - | python3 -c '
import random, sys
out = sys.stdout.buffer
out.write(b"YUV4MPEG2 W1280 H720 F30:1 Ip A1:1 C420jpeg\n")
# The frame number has grain like the rest. A page takes flat shapes that flip for a drawn picture, and keeps AV1 from that.
grain, levels = random.Random(1), [bytes(level + i % 5 - 2 for i in range(256)) for level in (50, 200)]
for n in range(300):
    frame = bytearray(sys.stdin.buffer.read(1280 * 1080))
    for y in range(32):
        for at in (y * 1280, (689 + y) * 1280 - 384):
            frame[at:at + 384] = b"".join(grain.randbytes(32).translate(levels[(n | 1024) >> i & 1]) for i in range(12))
    out.write(b"FRAME\n" + frame)' > "$out/film.y4m"
inputs=$(for f in "$root"/usr/share/pocketsphinx/test/data/librivox/*.wav "$root"/usr/share/codec2/raw/speech_orig_16k.wav; do printf -- '-i %s ' "$f"; done)
ffmpeg -v error -y $inputs -filter_complex 'concat=n=6:v=0:a=1,aloop=4:2000000,aresample=48000' -t 150 "$out/speech.wav"
