#!/usr/bin/env python3
"""A page goes from Wi-Fi to 4G, with a second in which it has both, and its picture stands for over 400 ms. With --control the Wi-Fi stays."""
from pages import CONTROL, longest_stand, run

link = {"kbps": 1500, "delay": "20ms"}
wifi = {"name": "wifi", "up": link, "down": link, "available": [["0s", "25s" if CONTROL else "15s"]]}
cell = {"name": "cell", "up": link, "down": link, "available": [["14s", "25s"]]}
run(lambda: longest_stand([wifi, cell], 25) > 0.4)
