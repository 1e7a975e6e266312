// Reading and readdressing an Ethernet frame that holds one of our UDP packets.

#define TTL 64
#define DONT_FRAGMENT 0x4000
#define FRAGMENT_BITS 0x3fff
#define MAPPED bpf_htonl(0xffff)

// The packet header of internal/protocol/wire.
struct header {
	__u8 type, from;
	__be16 to;
	__be32 seat, counter, mac;
};

// This bit of from marks Media that holds only sound.
#define SOUND_ALONE 0x40
// EXTRA are the bits of a packet that is from an extra place, or for one.
#define EXTRA 0x30

#define UDP4 (sizeof(struct ethhdr) + sizeof(struct iphdr))
#define UDP6 (sizeof(struct ethhdr) + sizeof(struct ipv6hdr))
#define LONGEST_HEADERS (UDP6 + sizeof(struct udphdr) + sizeof(struct header))

// A frame is a copy of a packet's headers.
struct frame {
	struct address source, destination;
	struct udphdr udp;
	struct header header;
	__u32 size; // of the UDP payload
	__u32 ipv6;
};

#define START(skb) ((void *)(long)(skb)->data)
#define END(skb) ((void *)(long)(skb)->data_end)

static __always_inline int same(const struct address *a, const struct address *b)
{
	return !((a->word[0] ^ b->word[0]) | (a->word[1] ^ b->word[1]) | (a->word[2] ^ b->word[2]) | (a->word[3] ^ b->word[3]));
}

static __always_inline int is_ipv6(const struct address *a)
{
	return (a->word[0] | a->word[1] | (a->word[2] ^ MAPPED)) != 0;
}

// read_frame declines all that is unusual: options, fragments, padding, VLAN
// tags and merged packets. The kernel's stack and the process see to those.
static __always_inline int read_frame(struct __sk_buff *skb, struct frame *f)
{
	__u32 wanted = skb->len < LONGEST_HEADERS ? skb->len : LONGEST_HEADERS;
	if (skb->gso_size || skb->vlan_present || (START(skb) + wanted > END(skb) && bpf_skb_pull_data(skb, wanted)))
		return 0;
	void *start = START(skb), *end = END(skb);
	struct udphdr *udp;
	f->ipv6 = skb->protocol == bpf_htons(ETH_P_IPV6);
	if (f->ipv6) {
		struct ipv6hdr *ip = start + sizeof(struct ethhdr);
		udp = start + UDP6;
		if ((void *)(udp + 1) + sizeof(struct header) > end || ip->nexthdr != IPPROTO_UDP || ip->payload_len != udp->len)
			return 0;
		f->source = *(struct address *)&ip->saddr;
		f->destination = *(struct address *)&ip->daddr;
	} else {
		struct iphdr *ip = start + sizeof(struct ethhdr);
		udp = start + UDP4;
		if (skb->protocol != bpf_htons(ETH_P_IP) || (void *)(udp + 1) + sizeof(struct header) > end ||
		    ip->ihl != 5 || ip->protocol != IPPROTO_UDP || ip->frag_off & bpf_htons(FRAGMENT_BITS) ||
		    bpf_ntohs(ip->tot_len) != skb->len - sizeof(struct ethhdr))
			return 0;
		f->source = (struct address){{0, 0, MAPPED, ip->saddr}};
		f->destination = (struct address){{0, 0, MAPPED, ip->daddr}};
	}
	f->udp = *udp;
	f->header = *(struct header *)(udp + 1);
	f->size = bpf_ntohs(f->udp.len) - sizeof(struct udphdr);
	return bpf_ntohs(f->udp.len) == skb->len - (f->ipv6 ? UDP6 : UDP4);
}

// fold adds the carries of a ones' complement sum back in, leaving 16 bits.
static __always_inline __u32 fold(__u64 sum)
{
	sum = (sum >> 32) + (__u32)sum;
	sum = (sum >> 16) + (sum & 0xffff);
	sum = (sum >> 16) + (sum & 0xffff);
	return (sum >> 16) + (sum & 0xffff);
}

// replace writes a word, and returns what that adds to a checksum (RFC 1624).
static __always_inline __u64 replace(__u32 *word, __u32 with)
{
	__u64 change = (__u64)~*word + with;
	*word = with;
	return change;
}

// readdress makes the packet what the process would have sent by this route.
static __always_inline int readdress(struct __sk_buff *skb, int ipv6, const struct route *r, __be16 own_port, const struct header *stamped)
{
	void *start = START(skb), *end = END(skb);
	struct udphdr *udp;
	__u64 change = 0;
	if (ipv6) {
		struct ipv6hdr *ip = start + sizeof(struct ethhdr);
		udp = start + UDP6;
		if ((void *)(udp + 1) + sizeof(*stamped) > end)
			return 0;
		*(__be32 *)ip = bpf_htonl(6 << 28);
		ip->hop_limit = TTL;
#pragma unroll
		for (int i = 0; i < 4; i++)
			change += replace((__u32 *)&ip->saddr + i, r->hop.local.word[i]) + replace((__u32 *)&ip->daddr + i, r->peer.word[i]);
	} else {
		struct iphdr *ip = start + sizeof(struct ethhdr);
		udp = start + UDP4;
		if ((void *)(udp + 1) + sizeof(*stamped) > end)
			return 0;
		change = replace(&ip->saddr, r->hop.local.word[3]) + replace(&ip->daddr, r->peer.word[3]);
		ip->tos = 0, ip->id = 0, ip->frag_off = bpf_htons(DONT_FRAGMENT), ip->ttl = TTL, ip->check = 0;
		__u32 *word = (__u32 *)ip;
		ip->check = ~fold((__u64)word[0] + word[1] + word[2] + word[3] + word[4]);
	}
	__builtin_memcpy(start, r->hop.ethernet, sizeof(r->hop.ethernet));
	__u64 within = replace((__u32 *)udp, own_port | (__u32)r->port << 16);
#pragma unroll
	for (int i = 0; i < sizeof(*stamped) / sizeof(__u32); i++)
		within += replace((__u32 *)(udp + 1) + i, ((const __u32 *)stamped)[i]);
	// Only the helper knows whether the checksum is whole, or was left for a network card to finish.
	__u32 check = (ipv6 ? UDP6 : UDP4) + __builtin_offsetof(struct udphdr, check);
	return !bpf_l4_csum_replace(skb, check, 0, fold(change), BPF_F_MARK_MANGLED_0 | BPF_F_PSEUDO_HDR) &&
	       !bpf_l4_csum_replace(skb, check, 0, fold(within), BPF_F_MARK_MANGLED_0);
}
