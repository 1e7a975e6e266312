# The manual, tried by a reader who knew nothing else

**The problem.** The manual was rewritten so that a stranger could build a call into a page and deploy a cluster. Nobody had done all that from it.

**The method.** An independent review took a fresh clone of `1fbc7303`, and read only the README, `docs/` and the files that they link to, `go doc` and `--help`, until it had restored a backup.
It had two cores that other work shared, so nothing here measures quality. Go's caches were warm, and Chromium and Node were installed.

## What was done

| Step | Result |
|---|---|
| `demo`, `up`, `status`, `doctor` | As written. The demo's failover took 272 ms. |
| The page in `browser.md`; and the package's snippet, by `npm pack` and Vite | Each made a call between two headless Chromiums, with a picture both ways. |
| A backend in Node, with `jsonwebtoken` and `standardwebhooks` | Tokens, `/v1/live` and signed webhooks worked at the first try. |
| Removing `auth0\|5f` | 204. The page had ended with `removed` 3 s later, and the call was reconciled. |
| The README's Go program, in a module of its own | 800 of 800 frames each way. |
| `deploy.md`: three coordinators and two relays, each in its own network and mount namespaces | The commands worked as written. Browsers called by host name on port 443, through relays on the kernel path. |
| `reports list`, `get`, `explain` | `explain` blamed the processors for the browsers' 45 to 100% of bad seconds, which fits the busy cores. |
| A backup, and four restores onto empty disks | Three exports were the same byte for byte, with the coordinators ready within about 10 s. The first timed out: see below. A removed token stayed out. |
| One emptied coordinator; `drain` of an idle relay | As written. |
| The changelog's steps from `833328a`, with three coordinators and a relay | Ready after 15, 11 and 1 s. The export was the same, an old caller got `outdated`, and old tokens joined. |
| Flags and defaults, `index.d.ts`, OpenAPI's names and `deploy/`, against `833328a` | Only `load --own-connections` has gone, as the changelog says, and seven fields that only relays and the SDK use. |

Not tried: systemd itself (`setpriv` gave each node its unit's user and capabilities, but too little locked memory for AF_XDP), Docker, certificates from a public CA, Firefox, and `go test ./...`.

## What was mended

- Nothing said how to import the SDK from a clone, or where the README's `url` and `token` come from.
- The restore failed with "permission denied": a backup is readable only by whoever took it, and the restore runs as `harborline`.
- `deploy.md` ran `harborline` without putting it on the PATH, and had no rehearsal. The new one was run as it stands.
- The changelog recommended five coordinators with no link to the steps, and did not say that the new `harborline.yaml` lists five. A cluster of three must keep its `peers`.
- The figures for lip sync, search, memory and elections had left the manual. They are in the results, with the commits that recorded them, and were not measured again.
- `--help` listed `web` beside `completion`. Comments cited a document that is not in the tree, and the journal credited reviews to testers and developers.

## What was found and left

**A page keeps its trouble after the call has ended.** In one removal of two, relays refused the party before it heard why, and `call.trouble` was still `busy` beside the error `removed`.
`b402facf` clears it and tells the listeners, with a test that fails without that. The page's tests could not pass on those cores. On six free ones all 159 did, so it is in force.
`api`, `devices`, `ending` and `package` passed. `page` never finished, and once saw no picture by WebSocket. The first test of `interruptions` failed 2 of 2 for want of sound, and passed 3 of 3 without the mend. Run `npm test` on quiet cores, and then take it in.

**A starved page plays no sound for many seconds.** Those three passes, on unchanged code, had silences too, of up to 20 s. In the worst, the endpoint handed frames over at median ages of 220 to 370 ms, and they left the browser's decoder 0.5 to 5.6 s old.
Up to 150 frames may wait in that decoder, so fresh ones wait behind ones that are already late. Feeding it nothing while its oldest frame is past the deadline might shorten the silence. That was not tried.

**Two messages mislead.** `token` makes a join token with an operator's key, and only the join says that the key is not trusted for it. After a restore, a coordinator logs for a moment that it is taking in the bucket's reports, though it has no bucket.

## Wrong guesses

After the first restore no coordinator answered for over a minute, which looked like a livelock. Other work had saturated the two cores until just then. It did not recur in three more restores, one of them after the same 138 s without coordinators.

The silence was first put down to the sound card's latency growing. That stayed at 30 ms.
