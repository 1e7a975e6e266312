"""A WHIP or WHEP client on GStreamer's webrtcbin, which whipsink and whepsrc are built on.

    gstreamer.py http://127.0.0.1:7480/whip TOKEN    sends a test pattern as H.264, and a tone
    gstreamer.py http://127.0.0.1:7480/whep TOKEN    ends once it has decoded 60 pictures and 100 sounds
    gstreamer.py http://127.0.0.1:7480/whep TOKEN VP8    only takes the frames out of their packets, in VP8 or H264, and prints the kind of each
"""
import os
import sys
import time
import urllib.request

import gi

gi.require_versions({"Gst": "1.0", "GstSdp": "1.0", "GstWebRTC": "1.0"})
from gi.repository import Gst, GstSdp, GstWebRTC

VIDEO = "application/x-rtp,media=video,encoding-name=H264,clock-rate=90000,payload=102"
AUDIO = "application/x-rtp,media=audio,encoding-name=OPUS,clock-rate=48000,payload=111,encoding-params=(string)2"
url, token, *counted = sys.argv[1:]
Gst.init(None)
wanted = {"video": 60, "audio": 100}


def decode(_, pad):
    kind = pad.get_current_caps().get_structure(0).get_string("media")
    decoder = {"video": "rtph264depay ! h264parse ! avdec_h264", "audio": "rtpopusdepay ! opusdec"}[kind]
    if counted:
        decoder = {"video": {"VP8": "rtpvp8depay", "H264": "rtph264depay ! video/x-h264,stream-format=byte-stream,alignment=au"}[counted[0]], "audio": "rtpopusdepay"}[kind]
    chain = Gst.parse_bin_from_description(decoder + " ! fakesink name=sink signal-handoffs=true async=false", True)
    chain.get_by_name("sink").connect("handoff", lambda *_: os.write(1, f"{kind}\n".encode()) if counted else wanted.update({kind: wanted[kind] - 1}))
    pipeline.add(chain)
    chain.sync_state_with_parent()
    pad.link(chain.get_static_pad("sink"))


def ask(signal, *args):
    promise = Gst.Promise.new()
    webrtc.emit(signal, *args, promise)
    promise.wait()
    return promise


description = "webrtcbin name=webrtc bundle-policy=max-bundle"
if counted:
    VIDEO = VIDEO.replace("H264", counted[0])
    description += " latency=2000"  # so that it drops nothing on a busy machine
if url.endswith("/whip"):
    description += f"""
        videotestsrc is-live=true pattern=ball ! video/x-raw,width=640,height=360,framerate=30/1,format=I420
        ! x264enc tune=zerolatency speed-preset=ultrafast bitrate=400 ! rtph264pay ! {VIDEO} ! webrtc.
        audiotestsrc is-live=true ! opusenc bitrate=32000 ! rtpopuspay ! {AUDIO} ! webrtc."""
pipeline = Gst.parse_launch(f"pipeline.( {description} )")
webrtc = pipeline.get_by_name("webrtc")
if not url.endswith("/whip"):
    webrtc.connect("pad-added", decode)
    for caps in VIDEO + ",packetization-mode=(string)1", AUDIO:
        webrtc.emit("add-transceiver", GstWebRTC.WebRTCRTPTransceiverDirection.RECVONLY, Gst.Caps.from_string(caps))
needed = []
webrtc.connect("on-negotiation-needed", needed.append)
pipeline.set_state(Gst.State.PLAYING)
while not needed:
    time.sleep(0.05)

offered = ask("create-offer", None)
reply = offered.get_reply()
offer = reply.get_value("offer")
ask("set-local-description", offer)
headers = {"Authorization": "Bearer " + token, "Content-Type": "application/sdp"}
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
_, answer = GstSdp.SDPMessage.new_from_text(direct.open(urllib.request.Request(url, offer.sdp.as_text().encode(), headers)).read().decode())
ask("set-remote-description", GstWebRTC.WebRTCSessionDescription.new(GstWebRTC.WebRTCSDPType.ANSWER, answer))

while max(wanted.values()) > 0:
    if message := pipeline.get_bus().timed_pop_filtered(Gst.SECOND, Gst.MessageType.ERROR | Gst.MessageType.LATENCY):
        if message.type == Gst.MessageType.ERROR:
            sys.exit(str(message.parse_error()))
        pipeline.recalculate_latency()  # as gst-launch does: without it the RTCP sender reports, which date the frames, are wrong
    os.write(1, f"{webrtc.props.connection_state.value_nick} and wants {wanted}\n".encode())
pipeline.set_state(Gst.State.NULL)
