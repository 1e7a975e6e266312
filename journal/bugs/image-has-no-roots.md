# The Docker image could not send webhooks or seal (W10)

**How it showed.** Its binary, in an empty root, failed every HTTPS webhook with "certificate signed by unknown authority".

**Found by** the independent review of `a965b38`.

**Cause.** `scratch` has no root certificates.

**Fix.** The image has the builder's `ca-certificates.crt`.

**Test.** `TestTheImageCanReachAWebhookAndABucketByHTTPS` reads the Dockerfile, and failed before. The first case was rerun: in an empty root, as its user, the binary delivered HTTPS webhooks once that file had the receiver's root, and not before. The image itself has still never been built.

**Cost.** About 200 kB. The roots are those of the day of the build.

**Review.** An independent review read the Dockerfile: the roots are at a path that Go reads. It did not build the image either.
A later one also only read it, and found nothing: a folder that `COPY` makes can be read by the image's user.
