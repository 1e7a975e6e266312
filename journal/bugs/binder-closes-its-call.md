# A phone's binder that closed its call hung for ever (N12)

**How it showed.** An application that called `Close` or `Hangup` from its binder, or whose binder took a lock that was held around
either, never returned from it. The C header says that any thread may call any function.

**Found by** the independent review of `a965b38`.

**Cause.** The driver ran the binder on the goroutine that opens sockets, and `Close` waits for that goroutine.

**Fix.** Nothing waits for the application's code without a limit. The binder runs on a goroutine of its own, with a duplicate of the
socket, and after a second it counts as having failed. Until it returns, that network's other sockets fail at once, so calls of it do not pile up.

**Test.** `TestABinderMayCloseItsCall`, the first case, and `TestABinderMayHangUpItsCall`, where the report must go by another network. Both hang without the fix.

**Cost.** Such a `Close` takes a second. A binder that always needs over a second gets no socket. One `dup` for each socket; not measured.

**What failed.** The first attempt only forbade it in the header.

**Review.** On Windows the function was still waited for. It now gets a duplicate there too, by `WSADuplicateSocket`. Under Wine 8, the first test's `Close` hangs without that and returns with it,
and an option that is set on the duplicate holds for a TCP socket. Nothing was run on Windows itself.
A further review read that code and vetted it for Windows, and ran none of it.
