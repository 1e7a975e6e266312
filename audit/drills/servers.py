"""Real S3 servers, each with the bucket `reports`. Their ports are fixed, since scripts/drill gives each run its own network."""
import re
from faults import *

PORT = 19000
BUCKET = f"http://127.0.0.1:{PORT}/reports"
COMMANDS = {
    "minio": f"minio server --quiet --address 127.0.0.1:{PORT} s3",
    "seaweed": f"weed -logdir=s3 server -dir=s3 -ip=127.0.0.1 -master.telemetry=false -s3 -s3.port={PORT} -master.volumeSizeLimitMB=16 -volume.max=40"
               " -filer.localSocket=filer.sock -s3.localSocket=s3.sock",
}
SETTINGS = {"MINIO_ROOT_USER": "test-user", "MINIO_ROOT_PASSWORD": "test-password", "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "1",
            "MINIO_SCANNER_SPEED": "fastest"}


def s3(method, path, body=None, bucket=BUCKET):
    """Returns the answer's body, or None if the request failed."""
    line = ["curl", "-sf", "--noproxy", "*", "-X", method, bucket + path, "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "test-user:test-password",
            "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    if body is not None:
        line += ["--data-binary", "@-", "-H", "Content-Type: application/octet-stream", "-H", "Content-MD5: " + base64.b64encode(hashlib.md5(body).digest()).decode()]
    done = subprocess.run(line, input=body or b"", capture_output=True)
    return None if done.returncode else done.stdout


def must_s3(*request, **named):
    answer = s3(*request, **named)
    need(answer is not None, f"the storage refused {request[:2]}")
    return answer


def files(query="list-type=2", element="Contents"):
    """The sealed files of a listing's first page."""
    entries = re.findall(f"<{element}>.*?</{element}>", must_s3("GET", "?" + query).decode(), re.S)
    return sorted(set(re.findall(r"<Key>([^<]*\.parquet)</Key>", "".join(entries))))


def serve(server):
    os.mkdir(cluster.DIR + "/s3")
    # Two of SeaweedFS would find each other by their sockets in /tmp.
    spawn(["unshare", "--mount", "sh", "-c", "mount -t tmpfs none /tmp && exec " + COMMANDS[server]], cluster.DIR + "/s3.log", SETTINGS)
    need(until(lambda: s3("PUT", "") is not None, 90, 0.5), server + " did not start")
