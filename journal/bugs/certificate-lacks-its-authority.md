# Python 3.13 refused the coordinators' certificate (OU3)

**Found by** an independent test of other people's software.

**Cause.** It was signed with the CA's template, which has no key identifier, so it named no authority key. RFC 5280 requires one.

**Fix.** It is signed with the parsed CA. A coordinator has the CA's key, so it issues an older certificate again in memory as it starts, and an existing cluster need only be upgraded. It cost nothing.

**Test.** `TestTheCoordinatorsCertificateNamesItsAuthorityWhicheverReleaseMadeIt`.
