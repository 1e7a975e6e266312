"""Unchanged coordinators as separate processes on loopback, and a client of their HTTP API.

BIN names the binary (default: build ./cmd/harborline). PORTS is the range to take free ports from (default 21000-21999).
It needs Python's `cryptography` package, to sign tokens as a backend would.
"""
import base64, http.client, http.server, json, os, random, shutil, signal, socket, ssl
import subprocess, sys, tempfile, threading, time, traceback, urllib.parse

T0, CHILDREN, TAKEN = time.monotonic(), [], set()
DIR = BIN = None


class CannotRun(Exception):
    pass


def say(*words):
    print("%6.1f" % (time.monotonic() - T0), *words, flush=True)


def need(holds, what):
    if not holds:
        raise CannotRun(what)
    return holds


def until(holds, seconds, every=0.1):
    end = time.monotonic() + seconds
    while not (result := holds()) and time.monotonic() < end:
        time.sleep(every)
    return result


def run(test):
    """Exits 1 if test() returns true, 0 if false, and 2 if it could not run."""
    global DIR, BIN
    DIR, code = tempfile.mkdtemp(prefix="harborline-"), 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        BIN = os.path.abspath(os.environ.get("BIN") or DIR + "/harborline")
        if not os.environ.get("BIN"):
            subprocess.run(["go", "build", "-o", BIN, "./cmd/harborline"], check=True)
        code = 1 if test() else 0
        say("THE BUG SHOWS" if code else "the system behaved rightly")
    except CannotRun as why:
        say("could not run:", why)
    except BaseException:
        traceback.print_exc()
    for p in CHILDREN:
        if p.poll() is None:
            p.kill()
            p.wait()
    if os.environ.get("KEEP"):
        say("kept", DIR)
    else:
        shutil.rmtree(DIR, ignore_errors=True)
    os._exit(code)


def free_port():
    low, high = map(int, os.environ.get("PORTS", "21000-21999").split("-"))
    for port in random.sample(range(low, high + 1), high + 1 - low):
        try:
            with socket.socket() as t, socket.socket(type=socket.SOCK_DGRAM) as u:
                t.bind(("127.0.0.1", port)), u.bind(("127.0.0.1", port))
        except OSError:
            continue
        if port not in TAKEN:
            TAKEN.add(port)
            return port
    raise CannotRun("no free port")


def environment(more=()):
    env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy") and not k.startswith(("HARBORLINE_", "AWS_"))}
    return {**env, "HOME": DIR, "XDG_CACHE_HOME": DIR + "/cache", "AWS_ACCESS_KEY_ID": "test-user", "AWS_SECRET_ACCESS_KEY": "test-password", "AWS_REGION": "us-east-1", **dict(more)}


def spawn(args, log, env=()):
    with open(log, "a") as out:
        CHILDREN.append(subprocess.Popen([str(a) for a in args], stdin=subprocess.DEVNULL, stdout=out, stderr=out, cwd=DIR, env=environment(env)))
    return CHILDREN[-1]


def cli(*args, timeout=60):
    try:
        done = subprocess.run([BIN, *map(str, args)], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout, cwd=DIR, env=environment())
    except subprocess.TimeoutExpired:
        return 124, "(no end in %d s)" % timeout
    return done.returncode, done.stdout.strip()


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def quote(name):
    return "".join(c if c.isalnum() or c in "-_.@" else "%%%02X" % ord(c) for c in name)


class Signer:
    def __init__(self, folder):
        from cryptography.hazmat.primitives import serialization
        self.key = serialization.load_pem_private_key(open(folder + "/key.pem", "rb").read(), None)
        self.ca = open(folder + "/ca.txt").read().strip()

    def token(self, **claims):
        from cryptography.hazmat.primitives import hashes
        from cryptography.hazmat.primitives.asymmetric import ec, utils
        claims = {"ca": self.ca, "iat": int(time.time()), "exp": int(time.time()) + 7200, **claims}
        text = b64(b'{"alg":"ES256","typ":"JWT"}') + "." + b64(json.dumps(claims).encode())
        r, s = utils.decode_dss_signature(self.key.sign(text.encode(), ec.ECDSA(hashes.SHA256())))
        return text + "." + b64(r.to_bytes(32, "big") + s.to_bytes(32, "big"))


class Node:
    def __init__(self, cluster, id, host="127.0.0.1", port=None, wrapper=()):
        self.cluster, self.id, self.host, self.port, self.wrapper = cluster, id, host, port or free_port(), list(wrapper)
        self.data, self.addr, self.p, self.local = f"{cluster.dir}/data{id}", f"{host}:{self.port}", None, threading.local()

    def start(self, *more):
        c = self.cluster
        self.p = spawn([*self.wrapper, BIN, "coordinator", "--id", self.id, "--peers", c.url, "--keys", c.keys + "/coordinator", "--data", self.data, *c.flags, *more], self.data + ".log", c.env)
        return self

    def stop(self, how=signal.SIGTERM):
        if self.p.poll() is None:
            self.p.send_signal(how)
            self.p.send_signal(signal.SIGCONT)
            self.p.wait()
        return self

    def kill(self):
        return self.stop(signal.SIGKILL)

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=True)
        return self

    def log(self):
        return open(self.data + ".log").read()

    def connect(self, timeout):
        c = http.client.HTTPSConnection("coordinator.harborline", self.port, context=self.cluster.tls, timeout=timeout)
        c._create_connection = lambda *_, **__: socket.create_connection((self.host, self.port), timeout)
        return c

    def ask(self, method, path, body=None, token=None, timeout=8, reuse=False):
        """Returns the status and the body, or status 0 if no whole answer came."""
        c = reuse and getattr(self.local, "c", None) or self.connect(timeout)
        try:
            text = body if body is None or isinstance(body, bytes) else json.dumps(body, separators=(",", ":"))
            c.request(method, path, text, {"Authorization": "Bearer " + (token or self.cluster.operator)})
            answer = c.getresponse()
            status, text = answer.status, answer.read()
        except (OSError, http.client.HTTPException) as why:
            c.close()
            return 0, {"message": repr(why)}
        if reuse:
            self.local.c = c
        else:
            c.close()
        try:
            return status, json.loads(text or "{}")
        except ValueError:
            return status, {"text": text}

    def ready(self):
        return self.ask("GET", "/v1/status", timeout=1)[1].get("ready")

    def metric(self, name, timeout=1):
        for line in self.ask("GET", "/metrics", timeout=timeout)[1].get("text", b"").decode().splitlines():
            if line.startswith("harborline_coordinator_" + name + " "):
                return float(line.split()[-1])

    def listing(self, query=""):
        """Returns every entry of /v1/reports, or None after an error."""
        entries, after = [], ""
        while True:
            status, page = self.ask("GET", f"/v1/reports?after={after}&{query}", timeout=30)
            if status != 200:
                self.refusal = status, page
                return None
            entries, after = entries + page["reports"], page["next"]
            if not page["more"]:
                return entries


class Cluster:
    def __init__(self, size=3, flags=(), env=(), node=Node):
        self.dir, self.flags, self.env = tempfile.mkdtemp(dir=DIR), list(flags), env
        self.keys = self.dir + "/keys"
        need(cli("keys", "new", "--keys", self.keys)[0] == 0, "keys new")
        self.tls = ssl.create_default_context(cafile=self.keys + "/backend/ca.pem")
        self.backend, self.operator = Signer(self.keys + "/backend"), Signer(self.keys + "/operator").token(sub="audit", scope="operator")
        self.nodes = [node(self, id) for id in range(size)]
        self.url = ",".join(n.addr for n in self.nodes)
        for n in self.nodes:
            n.start("--bootstrap")
        self.wait_ready()

    def wait_ready(self, nodes=None, seconds=60):
        need(until(lambda: all(n.ready() for n in nodes or self.nodes), seconds), "the coordinators did not become ready")

    def tool(self, *args, url=None, **named):
        return cli(*args, "--url", url or self.url, "--keys", self.keys, **named)

    def close(self):
        for n in self.nodes:
            n.kill()


class Party:
    """A stay that speaks only the HTTP API of docs/openapi.yaml, and sends no media."""

    def __init__(self, cluster, call, name, issued=None, token=None):
        self.call, self.name, self.issued = call, name, issued or int(time.time())
        self.token = token or cluster.backend.token(call=call, sub=name, iat=self.issued)
        self.number = random.getrandbits(60) << 4
        self.stay, self.device, self.place, self.version = "%016x" % self.number, base64.b64encode(os.urandom(16)).decode(), None, 0
        self.id = f"{call}/{quote(name)}~{self.issued}-{self.stay}"

    def hello(self, node, reuse=False, **more):
        self.version += 1
        body = {"protocol": 2, "region": "eu", "stay": str(self.number), "device": self.device, "note": {"version": self.version}, **more}
        status, welcome = node.ask("POST", "/v1/hello", {**body, "place": self.place} if self.place else body, self.token, reuse=reuse)
        self.place = welcome.get("place") or self.place
        return status, welcome

    def join(self, node, seconds=20, reuse=False):
        """Takes a place, and shows it."""
        until(lambda: self.hello(node, reuse)[1].get("refused") or self.place, seconds)
        return bool(self.place) and self.hello(node, reuse)[0] == 200

    def report(self, **more):
        started = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.issued))
        return {"call": self.call, "party": self.name, "stay": self.stay, "issued": self.issued, "started": started, "seconds": 7, "ledgers": [], "format": 2, **more}

    def file(self, node, reuse=False, **more):
        return node.ask("PUT", "/v1/reports/" + self.id, self.report(**more), self.token, reuse=reuse)[0]


def delete_all(cluster, paths, connections=240):
    """Sends each DELETE until it gets 204, over many connections to every coordinator."""
    import asyncio
    paths, token = iter(paths), cluster.backend.token(sub="backend", scope="calls")

    async def send(node):
        reader, writer = await asyncio.open_connection(node.host, node.port, ssl=cluster.tls, server_hostname="coordinator.harborline")
        for path in paths:
            while True:
                writer.write(f"DELETE {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
                head = await reader.readuntil(b"\r\n\r\n")
                if head[9:12] == b"204":
                    break
                need(head[9:12] in (b"429", b"503"), head + await reader.readline())
                await asyncio.sleep(0.05)
        writer.close()

    async def everywhere():
        await asyncio.gather(*[send(n) for n in cluster.nodes for _ in range(connections)])

    asyncio.run(everywhere())
