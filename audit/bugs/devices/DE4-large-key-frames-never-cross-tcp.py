#!/usr/bin/env python3
"""A phone with no UDP and KeyFramesOnly makes key frames of 700 kB, under the limit of 1 MB, on a clean link. With --control, UDP passes."""
from phones import *

k = Cluster()
other = clinic(k, "visit")
phone = Phone(k, "visit", "tech", host := Host(tcp=not CONTROL), KeyFramesOnly=True).do("sizes['key'] = 700_000; up('eth0'); join()").talks()
sleep(30)
pictures = len(other.all("video"))
say(f"{pictures} pictures and {len(other.all('audio'))} sounds played; {len(phone.all('key'))} key frames were ordered, and {host.bytes()[0] / 1e6:.1f} MB sent")
verdict(pictures < 300)
