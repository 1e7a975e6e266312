"""sequence SERVER SEED [STEPS]: draws the operator's procedures and faults, while reports and removals keep coming.

After each, every coordinator must list each report that has a sound copy once, and must read a sample of them and refuse removed tokens.
The seed fixes the steps, and not their timing. internal/coordinator/reports/procedures_test.go does the like in one process.
"""
import itertools, types
from servers import *

SERVER, DICE, STEPS = sys.argv[1], random.Random(int(sys.argv[2])), int((sys.argv[3:] or [12])[0])


def copy(source, target):
    subprocess.run(["cp", "-a", source, target], check=True)


def sample(things, count):
    return random.sample(list(things), min(count, len(things)))


class Operator:
    """Each method named step_* can be drawn."""

    went_back = lost_a_file = False

    def __init__(o, node):
        o.new, o.old = cluster.BIN, os.path.abspath(os.environ["OLD"])
        o.c = Cluster(flags=["--bucket", BUCKET + "/live", "--seal-after", "2s"], node=node)
        o.machines = o.c.nodes + [node(o.c, 3), node(o.c, 4)]
        # The cluster must have the reports in `held` and the removals in `removed`. No return to a past loses those in `sealed`.
        o.sent, o.held, o.sealed, o.removed, o.pasts, o.quiet = {}, set(), set(), set(), [], threading.Lock()
        o.step_back_up()
        threading.Thread(target=o.load, daemon=True).start()

    def load(o):
        backend = o.c.backend.token(sub="backend", scope="calls")
        for i in itertools.count():
            time.sleep(0.1)
            with o.quiet:
                n, p = random.choice(o.c.nodes), Party(o.c, f"visit-{i}", "p", issued=int(time.time()) - 1)
                if i % 5:
                    o.sent[p.id] = p
                    if p.file(n) == 204:
                        o.held.add(p.id)
                elif n.ask("DELETE", f"/v1/live/{p.call}?as_of={p.issued}", token=backend)[0] == 204:
                    o.removed.add(p)

    def read(o, n, id):
        status, body = n.ask("GET", "/v1/reports/" + id, reuse=True)
        assert status in (0, 503) or status == 200 and all(body[k] == o.sent[id].report()[k] for k in ("call", "stay", "seconds")), (n.id, id, status, body)
        return status == 200

    def give_up_unwritten(o, n):
        """The old release writes an index before its file, so a kill between them looks like a loss. `held` still tells if it was one."""
        if o.went_back and (asked := re.search(r"_given-up/\S+", why(n))):
            say("as the status asks:", asked[0])
            must_s3("PUT", "/live/" + asked[0], b"")

    def check(o):
        with o.quiet:
            for n in o.c.nodes:
                ids = [e["id"] for e in until(lambda: n.listing() or o.give_up_unwritten(n), 90, 0.5) or []]
                assert len(ids) == len(set(ids)), f"{n.id} lists some twice"
                assert o.held <= set(ids), f"{n.id} lists {len(ids)}, and lacks {sample(o.held - set(ids), 3)}: {getattr(n, 'refusal', '')}"
                o.sealed.update(ids[:max(0, len(ids) - int(n.metric("store_records", 30)))])
                for id in sample(ids, 20):
                    assert until(lambda: o.read(n, id), 60), f"{n.id} cannot read {id}"
                for p in sample(o.removed, 5):
                    assert p.hello(n) and not p.place, f"{p.id} was removed, and joins at {n.id}"

    def start(o, *nodes, release=None):
        cluster.BIN = release or o.new
        for n in nodes:
            n.start()
        cluster.BIN = o.new

    def start_all(o):
        o.start(*o.c.nodes)
        for _ in range(DICE.choice([0, 0, 1, 3])):
            time.sleep(DICE.random())
            o.start(DICE.choice(o.c.nodes).kill())
        o.ready()

    def ready(o, nodes=None):
        o.c.wait_ready(nodes, 90)

    def restart(o, n, release=None):
        """Keeps its release unless given another."""
        o.start(n.stop(), release=release or n.p.args[0])
        o.ready()

    def remember(o, put_back):
        held, removed = set(o.held), set(o.removed)
        o.pasts.append((put_back, held, removed))

    def lay_out(o, size):
        for n in o.c.nodes:
            n.kill().wipe()
        o.c.nodes = o.machines[:size]
        o.c.url = ",".join(n.addr for n in o.c.nodes)
        return DICE.choice(o.c.nodes)

    def found(o, n, *command):
        status, text = cli("reports", *command, "--data", n.data, "--coordinators", len(n.cluster.nodes))
        need(status == 0, text)

    def step_back_up(o):
        name = o.backup = f"{len(o.pasts)}.bak"
        o.remember(lambda: o.found(o.lay_out(DICE.choice([3, 5])), "restore", name))
        status, text = o.c.tool("reports", "backup", name)
        need(status == 0, text)

    def step_take_snapshots(o):
        folder, nodes = tempfile.mkdtemp(dir=o.c.dir), o.c.nodes

        def put_back():
            o.lay_out(len(nodes))
            for n in nodes:
                copy(f"{folder}/{n.id}", n.data)

        o.remember(put_back)
        for n in [n.kill() for n in nodes]:
            copy(n.data, f"{folder}/{n.id}")
        o.start_all()

    def step_restore(o):
        put_back, held, removed = DICE.choice(o.pasts)
        with o.quiet:
            put_back()
            o.held, o.removed = held | o.sealed, set(removed)
        o.start_all()

    def step_resize(o):
        order, few = DICE.sample(o.c.nodes, len(o.c.nodes)), len(o.c.nodes) // 2
        for n in order[:few]:
            n.stop()
        time.sleep(3)
        o.ready(order[few:])
        time.sleep(5)
        for n in order[few:]:
            n.stop()
        kept = shutil.move(order[-1].data, o.c.dir + "/kept")
        founder = o.lay_out(8 - len(order))
        shutil.move(kept, founder.data)
        refused, why = cli("reports", "resize", "--data", founder.data, "--coordinators", len(o.c.nodes))
        old = any(n.p.args[0] == o.old for n in order[few:])  # it says no farewell, and notes no last stop
        assert (refused and "not known to have everything" in why) if old else not refused, why
        if refused:
            o.found(founder, "accept-loss")
        o.start_all()

    def step_upgrade(o):
        for n in DICE.sample(o.c.nodes, len(o.c.nodes)):
            if n.p.args[0] == o.old:
                o.restart(n, o.new)

    def step_go_back(o):
        if o.lost_a_file:
            return say("left out: DR1")
        o.went_back = True
        for n in DICE.sample(o.c.nodes, DICE.choice([2, len(o.c.nodes)])):
            o.restart(n, o.old)

    def step_lose_a_disk(o):
        o.restart(DICE.choice(o.c.nodes).kill().wipe())

    def step_roll_back_a_disk(o):
        n, image = DICE.choice(o.c.nodes), o.c.dir + "/image"
        copy(n.kill().data, image)
        o.restart(n)
        time.sleep(3)
        shutil.move(image, n.kill().wipe().data)
        o.restart(n)

    def step_fill_a_disk(o):
        n = DICE.choice(o.c.nodes)
        fill_disk(n)
        time.sleep(5)
        if DICE.random() < 0.5:
            o.start(n.kill())
            time.sleep(3)
        os.remove(n.disk + "/other")
        o.ready()

    def step_stall_the_bucket(o):
        server = CHILDREN[0]
        server.send_signal(signal.SIGSTOP)
        resume = threading.Timer(12, server.send_signal, [signal.SIGCONT])
        resume.start()
        DICE.choice([o.step_restore, o.step_lose_a_disk, o.ready])()
        resume.join()

    def step_lose_a_file(o):
        names = need(until(files, 60), "nothing was sealed")
        path = "/" + urllib.parse.quote(names[int(DICE.random() * len(names))])
        sound, o.lost_a_file = must_s3("GET", path), True
        must_s3(*DICE.choice([("DELETE", path), ("PUT", path, b"PAR1")]))
        DICE.choice([o.step_restore, o.step_resize, o.step_upgrade])()
        for id in list(o.held):
            o.read(random.choice(o.c.nodes), id)
        must_s3("PUT", path, sound)

    def step_start_a_trial(o):
        o.step_upgrade()  # the old release makes no claim to its folder: K4
        trial = types.SimpleNamespace(**{**vars(o.c), "dir": tempfile.mkdtemp(dir=o.c.dir), "flags": [*o.c.flags, "--retention", "5s"]})
        n = Node(trial, 0)
        trial.nodes, trial.url = [n], n.addr
        o.found(n, "restore", o.backup)
        o.ready([n.start()])
        time.sleep(10)
        n.kill()


def drill(node):
    serve(SERVER)
    o = Operator(node)
    try:
        for step in DICE.choices([name for name in dir(o) if name.startswith("step_")] + ["step_restore", "step_go_back"], k=STEPS):
            time.sleep(DICE.choice([0.5, 2, 5]))
            say(step)
            getattr(o, step)()
            o.check()
    except (AssertionError, CannotRun) as failure:
        say("FAILED:", failure)
        for n in o.c.nodes:
            print(n.id, n.p.args[0], "says:", why(n), *[line for line in n.log().splitlines() if " who=" not in line][-10:], sep="\n  ")
        need(isinstance(failure, AssertionError), failure)
        return True
    say(f"{len(o.held)} reports, {len(o.sealed)} sealed, {len(o.removed)} removals")


with_small_disks(drill)
