"""../networks/rig.py, with tokens that are signed here and stays that speak only the HTTP API of docs/openapi.yaml."""
import base64, os, random, sys
sys.dont_write_bytecode = True
sys.path += [os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", d) for d in ("networks", "store")]
from rig import *
from cluster import Signer, quote

kept = threading.local()


class Stay:
    def __init__(self, k: Cluster, token: str, device: str = "", number: int = 0) -> None:
        self.k, self.token, self.place, self.version = k, token, None, 0
        self.device, self.number = device or base64.b64encode(os.urandom(16)).decode(), number or random.getrandbits(60) << 4

    def post(self, node: Node, body: dict) -> dict:
        """Keeps a connection for each thread."""
        c = vars(kept).get(node.name)
        if not c or time.time() - c.used > 8:
            c = vars(kept)[node.name] = http.client.HTTPSConnection("coordinator.harborline", 7400, context=self.k.tls)
            c._create_connection = lambda *_, **__: socket.create_connection((node.host.ip, 7400), 8)
        c.used = time.time()
        c.request("POST", "/v1/hello", json.dumps(body), {"Authorization": "Bearer " + self.token})
        return json.load(c.getresponse())

    def hello(self, node: Node | None = None, **more) -> dict:
        self.version += 1
        body = {"protocol": 2, "region": "eu", "stay": str(self.number), "device": self.device, "note": {"version": self.version}, "place": self.place, **more}
        welcome = self.post(node or self.k.nodes[0], body)
        if welcome.get("place"):
            self.place, self.granted = welcome["place"], welcome["version"]
        return welcome

    def join(self, node: Node | None = None) -> "Stay":
        """Takes a place, from its device's earlier stay if need be, as the SDK does."""
        more, end = {}, time.time() + 20
        while not self.place:
            welcome = self.hello(node, **more)
            assert time.time() < end and not welcome.get("refused"), welcome
            more = {"replaces": welcome["replaces"]} if welcome.get("replaces") else more
        return self


def live(k: Cluster, call: str, query: str = "") -> list[str]:
    return [p["party"] for p in k.ask("GET", f"/v1/live/{call}{query}")[1].get("parties", [])]


def leaves(k: Cluster, call: str) -> list[tuple[str, str]]:
    return sorted({(h["data"]["party"], h["data"]["reason"]) for h in list(k.hooks) if h["type"] == "party.left" and h["data"]["call"] == call})


def told(p: Party, kind: str) -> list:
    return [v for _, v in p.events(kind)]
