# The Docker image could not send webhooks or seal (W10)

**How it showed.** Its binary, in an empty root, failed every HTTPS webhook with "certificate signed by unknown authority".

**Cause.** `scratch` has no root certificates.

**Fix.** The image has the builder's `ca-certificates.crt`.

**Test.** `TestTheImageCanReachAWebhookAndABucketByHTTPS` reads the Dockerfile, and failed before. The image itself has still never been built.

**Cost.** About 200 kB. The roots are those of the day of the build.
