# A relay could have browsers dial any host (N13)

**How it showed.** By reading: the coordinators checked a relay's id, region, address and capacity against its certificate, but not `web.host`, to which browsers open a WebSocket.

**Cause.** The name was not in the certificate.

**Fix.** `keys relay --web-host` puts it there. The coordinators refuse an entry with any other, and a relay will not start with one.

**Test.** `TestOneRelaysKeysSpeakForNoOtherAndCanBeRevoked` has one more lie, which the coordinators took without the fix. The grant that `auth_test.go` sends through a certificate has a host.

**Cost.** A relay that has `--web-host` needs an identity made with the same.

**Review.** An independent review read the check and the changed tests, which only gain cases, and found nothing.
