# The mends of the leaks, tried by somebody else

The mends of [recordings](../recording-visits.md), [VPNs](../around-the-vpn.md), [old versions](../old-versions.md) and [stale connections](../stale-connections.md) were tried by
somebody who had written none of them, on real processes in network namespaces. The machine was very busy, so no speed was judged.

## What broke

| What happened | Cause | Mend |
|---|---|---|
| A patient's device slept, the next patient came, and the first woke. She went into the next one's file, and the status was 0. | Whoever had dialled before a file began was taken for slow to be met, however much later. | That holds for 10 s. `1ada0ff1` |
| With tokens like the examples', a nurse who shut her laptop and opened it beside the next patient stayed in one file. | Her old token vouched for whoever woke. This was a chosen limit, but it is the reported leak by another road. | A token speaks for a device that wakes only to a recorder that has a `since` too. `1ada0ff1` |
| With the default route into a TUN named `ethzvpn`, 3,968 packets went from the bare address to the other party in 10 s. | A name that began like a plain network's beat the device's kind. | Only whole names such as `eth0` or `wwan0` do. Now 0. `3d73c19b` |
| With the default route into a device that discards, as some kill switches have it, 4,011 did. | That was taken for a network, which another may stand in for. | It bars the others. Now 0. `3d73c19b` |
| Under a VPN, a party could not reach a cluster at its own machine's address. `2af154d0` could. | The interface with that address was dropped, and a socket that is tied to the tunnel does not reach it. | It is kept, and hidden. `3d73c19b` |
| A relay was never listed if its `--url` had several IPv6 addresses that led nowhere, beside good IPv4 ones. | It told each address of the preferred family, and no longer dialled the name, which falls back. | It tells both families. A coordinator that has both hears it twice. `6153eedb` |
| The audit's play `handover` had no second network. | Its links are TUN devices named `wan1`, and so passed for VPNs. | They are named `eth1`. A party with two such links sent by one before, and by both after. |

The kill switch was tried with a route into loopback, since this kernel has no dummy device. The audit's plays were not run again. Its recorders now have a `since`, since `files` pauses one for 22 s.

The examples could also have stopped vouching at all. Then an interpreter's arrival would split a file, and they would no longer show a backend how to give `since`.

## What held

- **Recordings,** with a new cluster and parties, and with those of `2af154d0`: a new stay under the same name and token, both crashing and dialling again, a recorder that is paused across the change,
  one who waits alone and is replaced, and a vouched return. Sleeps of 14 s split with both releases, and of 75, 200 and 340 s with the new. So did, with the new, a removal and a change of patients while the coordinator restarted.
- **VPNs:** a name server on the bare network or in the tunnel, a server left outside, a tunnel for the servers alone, and `doctor`.
- **The bucket,** on a real MinIO that `2af154d0` had filled. With versions and no rule, the expired files went for good. One that was deleted by mistake kept its version until it expired.
  Another folder's versions, and a stranger's object in ours, were left. With a rule of seven days, no version went. With versions suspended, the earlier ones went too.
- **The first scripts** for the VPN, the certificate, webhooks, one name, the address's share, Kubernetes, the bucket's host, the claim and FFmpeg 9.0.2, whose picture was back 23 s after a hitch of 1.5 s.
  That of the restore has the old manual's commands built in, so `deploy/manual_linux_test.go` stood in for it.

The pages and the muted nurse, files' names, blur in reports and chrony in a container were only read.

## Still open

- LC1: a party counts as under a VPN if only the coordinators are in a tunnel, or if the routes discard `192.0.2.1`, which stands for the rest of the world. It then has one network, and no direct paths.
  A second network could stand in and stay hidden. That loosens the guard, so it needs scenes on the wire first.
- A device that wakes within 10 s of a file's start is still taken for slow to be met.
- A bucket with versions, the earlier manual's rule and a key with only its four rights makes `status` fail after the upgrade, until the key may read the rule.
- A key that may delete versions but not read the rules cuts a longer time to undo down to nine days. Only expired files go.
- `doctor` exits with 0 while browsers refuse a coordinator's certificate. `status` fails.

## The tests that were replaced

The recorder's tables moved to `visit_test.go`, and mostly demand more. Three scenes had been dropped, and are back: a newcomer during a cut, a relief during a cut, and a latecomer who is heard first.
Their successors count files and people, and no longer frames, which `TestATurnToAnotherFileLosesNoFrame` does. The test of overlapping visits (YX2) went, and its successor accepts one file with both, for the time that they overlap.
No test of the page's sees `bad_file` any more. The other changes are as strict as before, or stricter.
