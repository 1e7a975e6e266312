# A copy of a token hangs up for its owner (D6)

**How it showed.** After one coordinator restarted, a forged tally in a note parted a pair, with no error at either: 5 of 5.

**Found by** the independent review of `a965b38`.

**Cause.** Any token of the call can seal a note, and only its name was checked.

**Fix.** A desk says which device left a note, and it speaks only for that one. Nor is a note accepted in place of a party of that name that was met by its keys.

**Test.** `TestACopyOfATokenCannotHangUpForItsOwner` and `TestACopyOfATokenCannotSettleInItsOwnersPlace`. Each fails without its half of the fix.

**Cost.** A note has a `holder`.

**Review.** An independent review broke the first half. The copy left a note in a free slot while the owner was unheard for 3 s. It was kept until the hang-up, and then took the owner's place, so that no account agreed. That led to the second half.
A later change of the note's format had left the first test passing with no defence at all. It now fails again once both checks of the device are taken out, in `takeNotes` and in `readNote`.
A further review took both checks out, and saw it fail.
