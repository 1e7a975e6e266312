// The stamp of internal/protocol/wire, kept as ../tally.go keeps it.

#define STAMP_TICK 100000 // ns
#define STAMP_COUNT_BITS 12
#define NEWS_WINDOW 16
// Only the process can change a lane's news under its core, and seldom does.
#define NEWS_TRIES 3

static __always_inline void arrive(struct tally *t, __u32 counter, __u32 clock)
{
#pragma unroll
	for (int i = 0; i < NEWS_TRIES; i++) {
		__u64 was = ONCE(t->news), news = was;
		__u32 top = was >> 32;
		if (counter > top || !was) {
			__u16 arrived = counter - top < NEWS_WINDOW ? was << (counter - top) : 0;
			news = (__u64)counter << 32 | clock << 16 | arrived | 1;
		} else if (top - counter < NEWS_WINDOW) {
			news |= 1 << (top - counter);
		}
		if (__sync_val_compare_and_swap(&t->news, was, news) == was)
			return;
	}
}

// spend reports whether a packet is yet to be forwarded, here or by the process, and notes that it now is.
static __always_inline int spend(struct tally *t, __u32 type, __u32 counter)
{
	__u64 block = counter / SPENT_BLOCK, with = block << 32 | 1ULL << counter % SPENT_BLOCK;
	__u64 *word = &t->spent[type][block % SPENT_BLOCKS];
#pragma unroll
	for (int i = 0; i < NEWS_TRIES; i++) {
		__u64 was = ONCE(*word), now = was >> 32 == block ? was | with : was > with ? was : with;
		if (now == was)
			return 0;
		if (__sync_val_compare_and_swap(word, was, now) == was)
			return 1;
	}
	return 0;
}

// stamp counts a packet that is about to go to a lane, and returns the header that it leaves with.
static __always_inline struct header stamp(struct header h, struct tally *t, int media, __u64 size, __u32 clock)
{
	__u32 count = media ? __sync_fetch_and_add(&t->copies, size << 32 | 1) + 1 : ONCE(t->copies);
	__u64 news = ONCE(t->news);
	h.from &= ~SOUND_ALONE;
	h.to = bpf_htons(news >> 32);
	h.seat = bpf_htonl(news);
	h.mac = bpf_htonl(clock << STAMP_COUNT_BITS | count % (1 << STAMP_COUNT_BITS));
	return h;
}
