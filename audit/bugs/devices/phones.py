"""Adds to ../networks/nets.py a Phone: phone.py, on the C library. LIBRARY names a built libharborline.so."""
import os, subprocess, sys, tempfile

sys.dont_write_bytecode = True
DEVICES = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, DEVICES + "/../networks")
if "LIBRARY" not in os.environ:
    built = tempfile.TemporaryDirectory()
    os.environ["LIBRARY"] = built.name + "/libharborline.so"
    if subprocess.run(["go", "build", "-buildmode=c-shared", "-o", os.environ["LIBRARY"], "./clients/phone/c"]).returncode:
        sys.exit(2)
from nets import *


class Phone:
    def __init__(self, k: Cluster, call: str, who: str, host: Host, url: str = "", token: str = "", **options: object):
        options = {"Outbox": f"outbox-{count('phone')}", "Region": "eu", **options}
        self.lines: list[dict] = []
        self.p = subprocess.Popen(host.cmd(sys.executable, DEVICES + "/phone.py", os.environ["LIBRARY"], url or k.url, token or k.token(call, who), json.dumps(options)),
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        background(lambda: [self.lines.append(json.loads(line)) for line in self.p.stdout])

    def do(self, code: str) -> "Phone":
        print(code, file=self.p.stdin, flush=True)
        return self

    def all(self, kind: str, since: float = 0) -> list[dict]:
        return [line for line in self.lines[:] if line["is"] == kind and line["t"] > since]

    def talks(self) -> "Phone":
        assert until(lambda: len(self.all("audio")) > 100, 30), "the call did not begin"
        return self

    def silence(self, seconds: float) -> float:
        """Listens, and returns the longest time with no sound."""
        began = time.time()
        sleep(seconds)
        return round(gap([line["t"] for line in self.all("audio")], began, began + seconds), 2)


def clinic(k: Cluster, call: str) -> Phone:
    return Phone(k, call, "clinic", Host()).do("up('eth0'); join()")
