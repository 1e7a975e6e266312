//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4"
	"github.com/pion/webrtc/v4/pkg/media"
)

const gatewayURL = "http://127.0.0.1:7480"

// A tool's frame begins as VP8 does. Its number follows, at mark.
const mark = 10

// A decoder puts out no picture that lacks showFrame in its first byte.
const showFrame = 0x10

// tool is a WebRTC program that sends by WHIP and watches by WHEP, through the gateway on its host, until it reads a line.
func tool(out, token string) {
	r := open(out)
	go r.watchStalls()
	var sessions []string
	ask := func(method, path, body string) *http.Response {
		request := must(http.NewRequestWithContext(context.Background(), method, gatewayURL+strings.TrimPrefix(path, gatewayURL), strings.NewReader(body)))
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/sdp"}}
		return must(http.DefaultClient.Do(request))
	}
	connect := func(pc *webrtc.PeerConnection, path string) {
		check(pc.SetLocalDescription(must(pc.CreateOffer(nil))))
		<-webrtc.GatheringCompletePromise(pc)
		answer := ask("POST", path, pc.LocalDescription().SDP)
		sdp := string(must(io.ReadAll(answer.Body)))
		if answer.StatusCode != http.StatusCreated {
			log.Panic(answer.Status, sdp)
		}
		sessions = append(sessions, answer.Header.Get("Location"))
		check(pc.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: sdp}))
	}
	r.put("join")
	sender, watcher := must(webrtc.NewPeerConnection(webrtc.Configuration{})), must(webrtc.NewPeerConnection(webrtc.Configuration{}))
	for kind, mime := range []string{webrtc.MimeTypeOpus, webrtc.MimeTypeVP8} {
		track := must(webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: mime}, fmt.Sprint(kind), "tool"))
		go film(r, kind, track, must(sender.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})).Sender())
		must(watcher.AddTransceiverFromKind(track.Kind(), webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
	}
	watcher.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) { watch(r, track, watcher) })
	connect(sender, "/whip")
	connect(watcher, "/whep")
	bufio.NewScanner(os.Stdin).Scan()
	r.put("stopping")
	for _, session := range sessions {
		ask("DELETE", session, "").Body.Close()
	}
}

// film sends 32 kbit/s of audio or 300 of video, with a key frame whenever one is asked for.
func film(r record, kind int, track *webrtc.TrackLocalStaticSample, sender *webrtc.RTPSender) {
	var wanted atomic.Bool
	go func() {
		for packets, _, err := sender.ReadRTCP(); err == nil; packets, _, err = sender.ReadRTCP() {
			if slices.ContainsFunc(packets, func(p rtcp.Packet) bool { _, is := p.(*rtcp.PictureLossIndication); return is }) {
				wanted.Store(true)
			}
		}
	}()
	period, began := time.Second/[]time.Duration{50, 30}[kind], time.Now()
	for n := 0; ; n++ { // a tick that is late keeps its timestamp, as behind a slow encoder
		captured := began.Add(time.Duration(n) * period)
		time.Sleep(time.Until(captured))
		key := kind == 0 || wanted.Swap(false) || n == 0
		b := make([]byte, []int{80, 1250 + 2500*bit(key)}[kind])
		rand.Read(b)
		copy(b, []byte{showFrame | byte(bit(!key)), 0, 0, 0x9d, 0x01, 0x2a, 0x80, 2, 0x68, 1})
		binary.BigEndian.PutUint32(b[mark:], uint32(n))
		r.at(micros(captured), "cap", kind, n, bit(key), crc32.ChecksumIEEE(b))
		track.WriteSample(media.Sample{Data: b, Duration: period})
	}
}

// watch notes each whole frame. When its own socket has overflowed, it asks for a key frame and waits for that, as any tool would.
func watch(r record, track *webrtc.TrackRemote, pc *webrtc.PeerConnection) {
	var frame []byte
	var next uint16
	began, broken := false, false
	kind := bit(track.Kind() == webrtc.RTPCodecTypeVideo)
	for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
		if ahead := int16(packet.SequenceNumber - next); began && ahead < 0 {
			continue // sent again, and no longer wanted
		} else if began && ahead > 0 && kind == 1 {
			frame, broken = nil, true
			pc.WriteRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{MediaSSRC: packet.SSRC}})
		}
		began, next = true, packet.SequenceNumber+1
		if vp8 := new(codecs.VP8Packet); kind == 0 {
			frame = packet.Payload
		} else if piece, err := vp8.Unmarshal(packet.Payload); err != nil || vp8.S == 0 && frame == nil {
			continue
		} else if frame = append(frame[:len(frame)*int(1-vp8.S)], piece...); !packet.Marker {
			continue
		}
		if len(frame) >= mark+4 && (!broken || frame[0]&1 == 0) {
			broken = false
			hidden := kind == 1 && frame[0]&showFrame == 0
			frame[0] |= showFrame * byte(bit(hidden))
			r.put("play", kind, binary.BigEndian.Uint32(frame[mark:]), crc32.ChecksumIEEE(frame), packet.Timestamp, bit(hidden))
		}
	}
}

// flood offers the gateway forgeries of a token for 8 s, 64 at a time, as fast as it answers.
func flood(token string) {
	pc := must(webrtc.NewPeerConnection(webrtc.Configuration{}))
	must(pc.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	offer := must(pc.CreateOffer(nil)).SDP
	for i := range 64 {
		go func() {
			for n := 0; ; n++ {
				request := must(http.NewRequest("POST", gatewayURL+"/whip", strings.NewReader(offer)))
				request.Header = http.Header{"Authorization": {fmt.Sprintf("Bearer %s%02d%05dA", token[:len(token)-8], i, n%1e5)}, "Content-Type": {"application/sdp"}}
				if answer, err := http.DefaultClient.Do(request); err == nil {
					io.Copy(io.Discard, answer.Body)
					answer.Body.Close()
				}
			}
		}()
	}
	sleep(8)
}

// gateways has pairs of tools call through a gateway each, while relays fail, gateways and tools sleep, and one gateway is flooded.
func gateways(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	var gates, tools []*Node
	for i, d := range r.devices("clean", "clean", "lossy", "lossy", "tcp", "clean") {
		call, who := fmt.Sprint("tools", i/2), fmt.Sprint("p", i%2)
		name := call + "." + who
		g := &Node{Host: d.Host, Name: name + ".gateway", rig: r, args: []string{r.Binary, "gateway", "--url", d.URL, "--outbox", d.Outbox, "--region", d.Region}}
		g.start()
		gates = append(gates, g)
		token := must(r.signer.JoinToken(call, who, time.Hour))
		tools = append(tools, &Node{Host: d.Host, Name: name + ".tool", rig: r, args: []string{os.Args[0], "tool", filepath.Join(r.Dir, "tools", name), token}})
		r.log.put("tool", name)
	}
	sleep(2)
	for _, t := range tools {
		t.start()
	}
	sleep(6)
	r.harmRelays(1)
	for _, nodes := range [][]*Node{gates, tools} {
		for _, seconds := range []float64{0.6, 3} {
			r.HitFor(seconds, "pause", nodes[0], nodes[2], nodes[4])
			sleep(6)
		}
	}
	run(gates[0].enter[0], append(gates[0].enter[1:], os.Args[0], "flood", must(r.signer.JoinToken("tools0", "p0", time.Hour)))...)
	for _, t := range tools {
		fmt.Fprintln(t.in, "hangup")
	}
	sleep(5)
}
