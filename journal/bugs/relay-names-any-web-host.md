# A relay could have browsers dial any host (N13)

**How it showed.** By reading: the coordinators checked a relay's id, region, address and capacity against its certificate, but not `web.host`, to which browsers open a WebSocket.

**Found by** the independent review of `a965b38`.

**Cause.** The name was not in the certificate.

**Fix.** `keys relay --web-host` puts it there. The coordinators refuse an entry with any other, and a relay will not start with one.

**Test.** `TestOneRelaysKeysSpeakForNoOtherAndCanBeRevoked` has one more lie, which the coordinators took without the fix. The grant that `auth_test.go` sends through a certificate has a host.

**Cost.** A relay that has `--web-host` needs an identity made with the same.

**Review.** An independent review read the check and the changed tests, which only gain cases, and found nothing.
A later one tried the entry's other fields. The page checks a fingerprint before it goes into SDP, so none can add a candidate. But a stolen relay could publish one of 3 kB, for every browser's Welcome to carry. That is now refused, and is one more lie in the same test.
