"""What these scripts add to cluster.py: an S3 server that can be slow or fail, and some steps of the manual."""
import hashlib, http.server, os, sys, threading, time, urllib.parse

import cluster
from cluster import *

CONTROL = "--control" in sys.argv


class Storage:
    """S3 in memory. Each request waits `delay` s, and bodies move at `rate` bytes a second.
    `fault(handler, key)` may answer in its place, and then returns true. Listings leave out `unlisted`."""

    def __init__(s):
        s.objects, s.delay, s.rate, s.fault, s.unlisted, s.requests = {}, 0, None, lambda h, key: False, set(), []

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def reply(self, status, body=b"", cut=None):
                self.send_response(status)
                for name, value in {"Content-Length": len(body), "Last-Modified": self.date_time_string(), "ETag": '"%s"' % hashlib.md5(body).hexdigest()}.items():
                    self.send_header(name, value)
                self.end_headers()
                body, self.close_connection, began = body[:cut], cut is not None, time.monotonic()
                for at in range(0, len(body), 65536):
                    s.pace(began, min(at + 65536, len(body)))
                    self.wfile.write(body[at:at + 65536])

            def do_GET(self):
                key, data, began = urllib.parse.unquote(self.path.split("?")[0])[len("/reports/"):], bytearray(), time.monotonic()
                while (left := int(self.headers.get("Content-Length", 0)) - len(data)) > 0:
                    data += need(self.rfile.read(min(left, 65536)), "cut short")
                    s.pace(began, len(data))
                s.requests.append((self.command, key, self.headers["Range"]))
                time.sleep(s.delay)
                if s.fault(self, key):
                    return
                if self.command == "PUT":
                    s.objects[key] = bytes(data)
                    self.reply(200)
                elif self.command == "DELETE":
                    s.objects.pop(key, None)
                    self.reply(204)
                elif not key:
                    after = urllib.parse.parse_qs(self.path.partition("?")[2]).get("start-after", [""])[0]
                    keys = "".join(f"<Contents><Key>{k}</Key></Contents>" for k in sorted(s.objects) if k > after and k not in s.unlisted)
                    self.reply(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{keys}</ListBucketResult>".encode())
                elif (data := s.objects.get(key)) is None:
                    self.reply(404, b"<Error><Code>NoSuchKey</Code><Message>no such key</Message></Error>")
                elif self.headers["Range"]:
                    first, last = map(int, self.headers["Range"][6:].split("-"))
                    self.reply(206, data[first:last + 1])
                else:
                    self.reply(200, data)

            do_PUT = do_DELETE = do_GET

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256
            server_bind = lambda self: self.socket.bind(self.server_address)
            handle_error = lambda *_: None

        port = free_port()
        threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
        s.url = f"http://127.0.0.1:{port}/reports/f"

    def pace(s, began, moved):
        if s.rate:
            time.sleep(max(0, began + moved / s.rate - time.monotonic()))

    def files(s):
        return sorted(k for k in list(s.objects) if k.endswith(".parquet"))


def fill(c, name, count, node=None, more=dict):
    """Files reports, and returns their parties. Each was acknowledged."""
    parties = [Party(c, f"{name}{i}", "p") for i in range(count)]
    for p in parties:
        p.more = more()
        need(until(lambda: p.file(node or c.nodes[0], reuse=True, **p.more) == 204, 30), "a report was not taken")
    return parties


def reads(node, parties):
    """Counts the statuses with which their reports are read."""
    counts = {}
    for p in parties:
        status = node.ask("GET", "/v1/reports/" + p.id)[0]
        counts[status] = counts.get(status, 0) + 1
    return counts


def wait_sealed(c, seconds=60):
    need(until(lambda: all(n.metric("store_records") == 0 for n in c.nodes), seconds), "the reports were not sealed")


def why(node):
    return node.ask("GET", "/v1/status", timeout=2)[1].get("why", "")


def restore(c, backup):
    """docs/coordinators.md, "Back up and restore"."""
    for n in c.nodes:
        n.stop().wipe()
    need(cli("reports", "restore", backup, "--data", c.nodes[0].data, "--coordinators", len(c.nodes))[0] == 0, "the restore failed")


def with_small_disks(play):
    """Runs play(node), where node makes coordinators whose folders are on tmpfs, in a mount namespace of the script's own."""
    if not os.environ.get("OWN_MOUNTS"):
        unshare = ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else [])]
        if not shutil.which("unshare") or subprocess.run([*unshare, "true"]).returncode:
            sys.exit(2)
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    mounts = []

    def node(c, id):
        n = Node(c, id)
        n.disk = f"{c.dir}/disk{id}"
        os.mkdir(n.disk)
        need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=800m", "tmpfs", n.disk]).returncode == 0, "cannot mount")
        mounts.append(n.disk)
        n.data = n.disk + "/data"
        return n

    def test():
        try:
            return play(node)
        finally:
            for disk in mounts:
                subprocess.run(["umount", "-l", disk])

    run(test)


def fill_disk(n):
    """Leaves 2%, which stops the store and not the roster."""
    with open(n.disk + "/other", "wb") as f:
        while (v := os.statvfs(n.disk)).f_bavail > v.f_blocks * 0.02:
            os.posix_fallocate(f.fileno(), os.fstat(f.fileno()).st_size, 2 << 20)
