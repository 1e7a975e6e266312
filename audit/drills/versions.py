"""Reports expire in a versioned bucket that has the manual's lifecycle rule (OU6). With --control it has no rule, and this must fail.

A rule counts in days. So a proxy has MinIO date some writes and deletions earlier, by the header with which its replicas keep their dates.
"""
from servers import *


def xml(value):
    if isinstance(value, dict):
        return "".join(f"<{name}>{xml(v)}</{name}>" for name, v in value.items())
    return value if isinstance(value, str) else json.dumps(value)


class Backdater(http.server.BaseHTTPRequestHandler):
    days = 0

    def do_GET(self):
        date = time.strftime("%FT%TZ", time.gmtime(time.time() - self.days * 86400))
        c = http.client.HTTPConnection("127.0.0.1", PORT)
        c.request(self.command, self.path, self.rfile.read(int(self.headers["Content-Length"] or 0)), {**self.headers, "X-Minio-Source-Mtime": date})
        answer = c.getresponse()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name != "Transfer-Encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(answer.read())

    do_PUT = do_DELETE = do_GET


def drill():
    serve("minio")
    must_s3("PUT", "?versioning=", xml({"VersioningConfiguration": {"Status": "Enabled"}}).encode())
    [rule] = json.loads(re.search(r"--lifecycle-configuration '(.*?)'", open("docs/sealed-reports.md").read(), re.S)[1])["Rules"]
    if not CONTROL:
        must_s3("PUT", "?lifecycle=", xml({"LifecycleConfiguration": {"Rule": rule}}).encode())
    proxy = http.server.socketserver.ThreadingTCPServer(("127.0.0.1", 0), Backdater)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    bucket = "http://%s:%d/reports" % proxy.server_address
    c = Cluster(flags=["--bucket", bucket + "/FOLDER", "--seal-after", "2s", "--retention", "20s"])

    def expired(days_ago):
        Backdater.days = days_ago
        parties = fill(c, f"visit-{days_ago}-", 1)
        [name] = need(until(files, 20), "nothing was sealed")
        need(until(lambda: reads(c.nodes[0], parties) == {404: 1} and not files(), 90, 1), "the report did not expire")
        return name

    days = rule["NoncurrentVersionExpiration"]["NoncurrentDays"]
    old = expired(days + 2)
    must_s3("PUT", "/FOLDER/current", b"as old, and never deleted", bucket=bucket)
    recent = expired(days - 2)
    on_disk = lambda: [name for name in (old, old.replace("FOLDER/", "FOLDER/_index/").removesuffix(".parquet")) if os.path.exists(f"{cluster.DIR}/s3/reports/{name}")]
    until(lambda: not on_disk(), 90, 1)
    versions, markers, current = files("versions=", "Version"), files("versions=", "DeleteMarker"), s3("GET", "/FOLDER/current")
    say("old versions:", versions, "markers:", markers, "overdue on the disk:", on_disk(), "the current object:", current)
    return versions != [recent] or markers != [recent] or on_disk() or not current


run(drill)
