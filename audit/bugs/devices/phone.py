"""phone.py LIBRARY URL TOKEN OPTIONS: an application on the C library, which supplies its networks as one on Android does.

It runs each line of its input as Python, and prints a line of JSON for each event and frame."""
import ctypes as C, json, os, socket, sys, threading, time

lib, (url, token, options) = C.CDLL(sys.argv[1]), map(str.encode, sys.argv[2:5])
lib.hl_now.restype, lib.hl_last_error.restype = C.c_int64, C.c_char_p
call, networks, lock, binders = C.c_uint64(), C.c_uint64(), threading.Lock(), []
sizes = {"audio": 80, "key": 0}


class Order(C.Structure):
    _fields_ = [("layer", C.c_int32), ("kbps", C.c_double), ("key", C.c_bool), ("ref", C.c_uint32), ("keep_count", C.c_size_t), ("keep", C.c_uint32 * 8)]


class Encoding(C.Structure):
    _fields_ = [("layer", C.c_int32), ("key", C.c_bool), ("ref", C.c_uint32), ("data", C.c_char_p), ("size", C.c_size_t)]


class Frame(C.Structure):
    _fields_ = [("sender", C.c_char_p), ("path", C.c_char_p), ("video", C.c_bool), ("stay", C.c_int32), ("number", C.c_uint32), ("encoding", Encoding),
                ("at", C.c_int64), ("age", C.c_int64), ("decode_only", C.c_bool)]


def say(kind: str, **more: object) -> None:
    with lock:
        print(json.dumps({"is": kind, "t": time.time(), **more}), flush=True)


def up(name: str, mark: int = 0) -> None:
    """Ties sockets by a mark, as Android does, or else to the interface."""
    def bind(_: int, fd: int) -> int:
        say("bind", name=name)
        if mark:
            return C.CDLL(None).setsockopt(fd, socket.SOL_SOCKET, socket.SO_MARK, C.byref(C.c_int(mark)), 4)
        return C.CDLL(None).setsockopt(fd, socket.SOL_SOCKET, socket.SO_BINDTODEVICE, name.encode(), len(name))
    binders.append(C.CFUNCTYPE(C.c_int, C.c_void_p, C.c_int)(bind))
    assert lib.hl_networks_up(networks, name.encode(), binders[-1], None) == 0


def name_servers(name: str, servers: str) -> None:
    assert lib.hl_networks_set_name_servers(networks, name.encode(), servers.encode()) == 0


def down(name: str) -> None:
    assert lib.hl_networks_down(networks, name.encode()) == 0


def listen() -> None:
    while lib.hl_next_event(call, -1, C.byref(text := C.c_char_p())) == 0:
        if (event := json.loads(text.value))["Type"] != "Lost":
            say(event["Type"], event=event["Event"])
        lib.hl_free(text)


def play() -> None:
    while lib.hl_read(call, -1, C.byref(p := C.POINTER(Frame)())) == 0:
        if not (f := p.contents).decode_only:
            say("video" if f.video else "audio", path=f.path.decode(), size=f.encoding.size)
        lib.hl_free(p)


def speak() -> int:
    return lib.hl_write_audio(call, C.c_int64(lib.hl_now()), b"\xf8" + bytes(sizes["audio"]), C.c_size_t(sizes["audio"]))


def film() -> int:
    lib.hl_orders(call, orders := (Order * 3)(), C.byref(count := C.c_size_t()))
    made = [Encoding(o.layer, o.key, o.ref, bytes(n := o.key and sizes["key"] or int(min(o.kbps, 300) * 125 / 30)), n) for o in orders[:count.value]]
    if any(e.key for e in made):
        say("key")
    return lib.hl_write_video(call, C.c_int64(lib.hl_now()), (Encoding * 3)(*made), count)


def tick(write, rate: int) -> None:
    at = time.time()
    while write() == 0:
        time.sleep(max((at := at + 1 / rate) - time.time(), 0))


def join() -> None:
    assert lib.hl_join(url, token, options, networks, C.byref(call)) == 0, lib.hl_last_error()
    for job, *args in [(listen,), (play,), (tick, speak, 50), (tick, film, 30)]:
        threading.Thread(target=job, args=args, daemon=True).start()


def hangup(wait_ms: int = 30000) -> None:
    code = lib.hl_hangup(call, wait_ms, C.byref(report := C.c_char_p()))
    lib.hl_close(call)
    say("hung up", code=code, error=lib.hl_last_error().decode(), report=json.loads(report.value or "null"))


lib.hl_networks_new(C.byref(networks))
for line in sys.stdin:
    exec(line)
os._exit(0)
