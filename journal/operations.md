# Operating it

**Problem.** Nodes already had metrics, health checks, logs and key rotation. Missing were one view of the whole cluster, a way to test a
user's network, settings outside flags, and any evidence that an upgrade works. [docs/deploy.md](../docs/deploy.md) is the result.

## Decisions

**The flags are the only list of settings.** A struct for each command, or viper, would be a second list to keep in step, and viper
does not keep line numbers. One hook fills unset flags from the environment and a YAML file, so a new command gets both for nothing.
Commands check their own values and know nothing of files: when their error mentions a setting, we add the line that set it. That is
a match on words, so it can add a line too many, or miss one. `up`, `demo` and `lab` start copies of the binary, which would all
have taken one `HARBORLINE_METRICS` for their own port, so settings leave the environment once they are read.

**`status` and the fleet page ask every coordinator.** One that is cut off believes that every relay is silent, so the newest entry
from any of them counts. The price is that a coordinator which hangs slows each refresh by 3 s.

**The page holds no data.** A browser cannot put a bearer token on a page load, and a token in the query reaches logs. So the page is
public and empty, and its script fetches the data. Relays choose their own names, so the script makes only text nodes, and the content
policy forbids `innerHTML`. A test gives a relay an `<img>` for a name, and reads the page in Chromium.

**`doctor` knocks, and makes no call.** A real call would measure bandwidth, but needs a second party and a seat, and hides a blocked
path by working round it. It uses the SDK's own sockets instead. Against `harborline up`, in a namespace with nftables rules:

| Done to the network | It said |
|---|---|
| UDP dropped | UDP is blocked, and calls will go over TLS |
| 10% of UDP to the relays dropped | 8, 13 and 8% on the three; none over TLS |
| Source ports drawn at random | A NAT that gives each destination its own address |
| The relays' ports closed | A coordinator answers, but no relay |
| Every port closed | No call can start (after 8 s or more) |

Its words for long or uneven delay, and for a gentler NAT, are tested only on made-up findings.

**The example's encoder is JPEG,** since libvpx would need cgo and a system package before anything ran. Asked for 2,500 kbit/s it made
2,390 to 2,530. It shows rate control but not references; `harborline gateway` carries VP8.

## Mixed versions

Three coordinators and three relays built at `baseline` were replaced one by one with `9baa617`, under two-party calls from both SDKs.
Our first try showed nothing, since on loopback calls go direct and leave the relays. These ran in a namespace that drops UDP between parties.

| Run | Calls | Result |
|---|---|---|
| Relays, then coordinators | 5 | The four with reports had no bad second, and no gap over 47 ms outside their first and last seconds. **The fifth's reports were refused** |
| Coordinators, then relays | 3 | No bad second, no gap over 69 ms, every call reconciled |
| Then all three steps of rotation, and a coordinator killed and wiped: 19 restarts | 3 | Every call reconciled. **8 bad seconds in each long call, and a gap of 3.2 s;** 1 in the short one |
| The last two again, unchanged, on cores kept from other work | 6 | No bad second, no gap over 94 ms, every call reconciled |

The long gaps came 20 s after the last restart, with the machine's load near 100 and a cold build on the same cores, and the parties'
own records fell silent for half a second at a time. We ran the last row once, to tell that from a fault in rotation.

We expected the relays to be the risk, and they mixed freely. The trouble was in what we had added since without a version:

- Ledgers gained `meeting`. Coordinators reject unknown fields, so an old one refuses a new SDK's report for good.
- Ledgers are paired by `meeting`, which an old SDK does not write. A mixed call is confirmed at both ends, and never reconciled.
- Feedback in calls of three or four gained a number in the middle. We read that in the code, and did not run it.

None is fixed, as no release is in use. Before one is, coordinators should keep fields that they do not know, and any change to a sealed
packet's layout needs a new version.

## The README, as a new user

From a fresh clone, as a user with no privilege and empty caches, `demo`, `go test ./...`, `up`, both `call`s, `status`, `doctor`, `sim` and
`check` worked. It had not said that `~/go/bin` must be on the path, or how to run `lab` when `sudo` has another path.
