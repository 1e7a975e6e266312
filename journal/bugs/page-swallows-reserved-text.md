# A page swallowed a text that began with reserved words (E21)

**How it showed.** A native party's message that began with `\0undecodable ` never reached a page, and nobody was told. [A page's own](page-hangs-up-as-it-is-let-in.md) was refused.

**Found by** an independent review of the clients, for pages, and by reading while mending that.

**Cause.** One Worker tells another in a message that it cannot decode a codec, and marked that with words that any text could begin with.

**Fix.** The mark begins with the byte 0xff, which UTF-8 never has. So no text is reserved, and `send` refuses none for its words.

**Test.** "a message comes as it was sent", in `api.test.mjs`, fails without the fix. It used to allow the refusal, and now wants the text to come. Its sender is a page, whose bytes are those that a native party would send.

**Cost.** A page from before this and one from after do not understand each other's mark. A page takes only text: bytes that are not UTF-8 come altered, as before, or with this mark not at all.

**Review.** An independent review read the fix, and broke one page's H.264 decoder in Chromium. The sender changed to VP8, and no message reached it as an event. The changed test is stricter than it was.
