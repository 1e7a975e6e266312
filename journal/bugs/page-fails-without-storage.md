# The page failed when site data was blocked (W13)

**How it showed.** It said "This browser cannot make the call".

**Found by** the independent review of `a965b38`.

**Cause.** Reading `sessionStorage` throws there.

**Fix.** The page does without, and the token then stays in the address bar.

**Test.** "with site data blocked, one can call, file a report, and join again", in `page.test.mjs`, runs Chromium with that real setting. It fails with the first fix.

**Cost.** With storage blocked, the token can be seen in the address bar, and a report that is not acknowledged does not outlive its tab.

**Review.** An independent review found that the first fix still took the token out of the address bar, so "Join again" and "Try again" said that the link was not complete.
A later one read every use of storage in the page and the library, and found each refusal caught. The test was also run once in Firefox, with its cookies blocked, and passed.
