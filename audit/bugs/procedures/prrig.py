"""Gives the scripts beside it ../operating/opsrig.py, which runs each in its own namespaces."""
import os, sys

sys.dont_write_bytecode = True
BUGS = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
sys.path.insert(0, BUGS + "/operating")
from opsrig import *


def bad_disk(node: Coordinator) -> None:
    """Starts a coordinator under ../disks/baddisk.c, which obeys the file `rule`."""
    subprocess.run(["cc", "-w", "-o", "baddisk", BUGS + "/disks/baddisk.c", "-lpthread"], check=True)
    node.data = os.path.abspath(node.data)
    node.p = Process(node.name, ["rule", node.data, BIN, *node.line()], "./baddisk").start().p


def new_keys(k: Cluster) -> None:
    """docs/keys.md, "Replace all the keys", up to the start. Everything is left stopped, with its new folder."""
    os.rename(k.keys, "stolen")
    must(cli("keys", "new", "--keys", k.keys))
    must(cli("keys", "inherit", "stolen", "--keys", k.keys))
    for p in k.nodes + k.relays:
        p.stop()
    for n in k.nodes:
        n.give_keys()
    for i in range(len(k.relays)):
        k.enrol(i)
    k.use_keys()


def only_relayed() -> None:
    """Drops UDP between parties, in the script's own network namespace."""
    rules = "table inet r { chain in { type filter hook input priority 0; udp sport != 24000-24999 udp dport != 24000-24999 drop; }; }"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def plays(party: Process, seconds: int = 3) -> bool:
    """Whether `harborline call` showed a moving picture in each of its last seconds."""
    rows = [line for line in party.log().splitlines() if re.match(r"\d+:\d\d ", line)][-seconds:]
    return len(rows) == seconds and all((m := re.search(r"(\d+) +\d+% +\S+$", row)) and int(m[1]) >= 10 for row in rows)


def far_apart(k: Cluster, one_way: float) -> None:
    """From their next start, the coordinators reach each other through proxies that delay each way by so many seconds."""
    import asyncio

    async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        later = asyncio.get_running_loop().call_later
        try:
            while data := await source.read(1 << 18):
                later(one_way, lambda data=data: sink.is_closing() or sink.write(data))
        except OSError:
            pass
        later(one_way, sink.close)

    async def link(near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
        try:
            far_in, far_out = await asyncio.open_connection("127.0.0.1", near_out.get_extra_info("sockname")[1] - 100)
        except OSError:
            return near_out.close()
        await asyncio.gather(pump(near_in, far_out), pump(far_in, near_out))

    async def main() -> None:
        await asyncio.gather(*[(await asyncio.start_server(link, "127.0.0.1", n.port + 100)).serve_forever() for n in k.nodes])

    threading.Thread(target=asyncio.run, args=(main(),), daemon=True).start()
    peers = ",".join(f"127.0.0.1:{n.port + 100}" for n in k.nodes)
    for n in k.nodes:
        n.line = lambda n=n: [peers if word == k.url else word for word in Coordinator.line(n)] + ["--listen", f"127.0.0.1:{n.port}"]
