#!/usr/bin/env python3
"""A page's link falls three times to 400 kbit/s, with no loss, and its picture stands for over a second. With --control it does not fall."""
from pages import CONTROL, longest_stand, run

low = 5000 if CONTROL else 400
trace = "t_ms,kbps,loss_pct,delay_ms\n" + "".join(f"{t},5000,0,50\n{t + 15000},{low},0,50\n" for t in range(0, 60000, 20000)) + "60000,5000,0,50\n"
link = {"trace": "trace.csv", "queue_bytes": 120000}
run(lambda: longest_stand([{"name": "cell", "up": link, "down": link}], 60, trace) > 1)
