# A picture stayed frozen after its receiver woke

An independent review met it once with real processes (`chaos`, seed 8101). In a group of three, one party slept for 17 s. It then played 14 frames from one sender, and none for the 21 s until the hang-up.

**Cause.** A receiver that wakes drops its references, and asks for a key frame. The sender happened to send it one on a second layer, which ended the request, and so never forgot what that receiver had acknowledged on the first.
Back on the first layer it leant on a frame from before the sleep. The receiver refused that, the sender gave the frame up, and leant on the same one again, every six frames. We read this from the record of references and from the code; the run was not repeated.

**Fix.** The belief can now be refuted. A receiver that has every packet of a frame, and lists nothing at all of its layer, holds none of that layer's references. The next frame is a key frame.

Forgetting at every request for a key frame would save that round trip, but a request that is answered before any report carries it never reaches the sender.

**Test.** `TestAReferenceThatItsReceiverHasDroppedIsNotLeantOnForEver`, which fails without it.

**Cost.** 80 calls of the population gave the same results, byte for byte.
