// One party of a call, in C: tech URL TOKEN OPTIONS. It also misuses every function, which must not crash it.
#define _DEFAULT_SOURCE
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "harborline.h"

#define WANT(code, call) want(code, call, #call)
#define MUST(call) WANT(HL_OK, call)
#define WRONG(call) WANT(HL_ARGUMENT, call)

static void want(hl_code wanted, hl_code got, const char *what)
{
	if (got != wanted) {
		printf("%s gave %d, want %d: %s\n", what, got, wanted, hl_last_error());
		exit(1);
	}
}

static void misuse_handle(uint64_t h)
{
	char *text;
	hl_frame *frame;
	hl_order orders[HL_MAX_LAYERS];
	size_t count;
	WRONG(hl_accepted(h, 0)), WRONG(hl_id(h, &text)), WRONG(hl_party(h, &text)), WRONG(hl_hangup(h, 0, &text)), WRONG(hl_close(h));
	WRONG(hl_orders(h, orders, &count)), WRONG(hl_write_video(h, 0, NULL, 0)), WRONG(hl_write_audio(h, 0, NULL, 0));
	WRONG(hl_audio_order(h, &(double){0}));
	WRONG(hl_read(h, 0, &frame)), WRONG(hl_ask_for_key(h, "x")), WRONG(hl_next_event(h, 0, &text)), WRONG(hl_roster(h, &text));
	WRONG(hl_set_state(h, 0, 0, 0)), WRONG(hl_send(h, NULL, 0)), WRONG(hl_set_metered(h, "x", 0)), WRONG(hl_vouch(h, 0, 0)), WRONG(hl_drops(h, &text));
	hl_track track;
	uint8_t byte;
	int64_t bytes;
	WRONG(hl_offer_file(h, "x", "x", NULL, 1, &track)), WRONG(hl_outgoing_write(h, NULL, 0, 0, &count)), WRONG(hl_outgoing_delivered(h, 0));
	WRONG(hl_outgoing_progress(h, &bytes)), WRONG(hl_outgoing_hurry(h, 1)), WRONG(hl_outgoing_close(h));
	WRONG(hl_accept_file(h, 1, &track)), WRONG(hl_refuse_file(h, 1)), WRONG(hl_incoming_read(h, &byte, 1, 0, &count)), WRONG(hl_incoming_close(h));
	WRONG(hl_publish(h, "x", "motion", 0, &track)), WRONG(hl_track_close(h)), WRONG(hl_want(h, "x", "x", 1, 0)), WRONG(hl_ask_for_track_key(h, "x", "x"));
}

// count_socket stands in for android_setsocknetwork. Both networks here are loopback.
static int count_socket(void *sockets, int socket) { return socket < 0 || atomic_fetch_add((atomic_int *)sockets, 1) < 0; }

static void misuse_pointers(const char *url, const char *token, hl_call c, hl_networks n)
{
	hl_call other;
	hl_order orders[HL_MAX_LAYERS];
	hl_encoding hollow = {.size = 5};
	size_t count;
	char *text;
	WRONG(hl_join(NULL, token, NULL, 0, &other)), WRONG(hl_join(url, NULL, NULL, 0, &other)), WRONG(hl_join(url, token, NULL, 0, NULL));
	WRONG(hl_join(url, token, "{\"Regoin\": \"eu\"}", 0, &other)), WRONG(hl_join(url, token, NULL, c, &other));
	WANT(HL_REFUSED, hl_join(url, "nonsense", NULL, 0, &other));
	WRONG(hl_networks_new(NULL)), WRONG(hl_networks_up(n, NULL, count_socket, NULL)), WRONG(hl_networks_up(n, "x", NULL, NULL));
	WRONG(hl_networks_up(c, "x", count_socket, NULL)), WRONG(hl_networks_down(n, NULL)), WRONG(hl_networks_down(c, "x")), WRONG(hl_networks_close(c));
	WRONG(hl_id(c, NULL)), WRONG(hl_party(c, NULL)), WRONG(hl_hangup(c, 0, NULL)), WRONG(hl_resubmit(NULL, 0, &text)), WRONG(hl_resubmit("x", 0, NULL));
	WRONG(hl_resubmit_with(NULL, 0, 0, &text)), WRONG(hl_resubmit_with("{}", c, 0, &text)), WRONG(hl_resubmit_with("{\"Porxy\": \"\"}", n, 0, &text));
	WRONG(hl_networks_set_name_servers(n, "wifi", NULL)), WRONG(hl_networks_set_name_servers(n, "wifi", "dns.example"));
	WANT(HL_FAILED, hl_resubmit_with("{\"Outbox\": \"x\", \"Proxy\": \"socks5://localhost\"}", n, 0, &text));
	WRONG(hl_orders(c, NULL, &count)), WRONG(hl_orders(c, orders, NULL)), WRONG(hl_read(c, 0, NULL)), WRONG(hl_ask_for_key(c, NULL));
	WRONG(hl_next_event(c, 0, NULL)), WRONG(hl_roster(c, NULL)), WRONG(hl_drops(c, NULL)), WRONG(hl_set_metered(c, NULL, 0));
	WRONG(hl_send(c, NULL, 1)), WRONG(hl_send(c, (uint8_t *)url, -1)), WRONG(hl_write_audio(c, hl_now(), NULL, 1));
	WRONG(hl_write_video(c, hl_now(), NULL, 1)), WRONG(hl_write_video(c, hl_now(), &hollow, 1)), WRONG(hl_write_video(c, hl_now(), &hollow, 99));
	WRONG(hl_publish(c, NULL, "motion", 0, &other)), WRONG(hl_publish(c, "x", NULL, 0, &other)), WRONG(hl_publish(c, "x", "motion", 0, NULL));
	WRONG(hl_track_close(c)), WRONG(hl_want(c, NULL, "x", 1, 0)), WRONG(hl_want(c, "x", NULL, 1, 0)), WRONG(hl_ask_for_track_key(c, "x", NULL));
	WANT(HL_FAILED, hl_publish(c, "x", "smell", 0, &other)), WANT(HL_FAILED, hl_publish(c, "x", "motion", 256, &other));
	WANT(HL_NO_TRACK, hl_want(c, "clinic", "x", 1, 0));
	WRONG(hl_recording(c, NULL)), WRONG(hl_point(c, NULL)), WRONG(hl_point(c, "{\"Prty\": \"clinic\"}"));
	WANT(HL_NO_TRACK, hl_point(c, "{\"Party\": \"nobody\"}"));
	WRONG(hl_offer_file(c, NULL, "x", NULL, 1, &other)), WRONG(hl_offer_file(c, "x", NULL, NULL, 1, &other)), WRONG(hl_accept_file(c, 1, NULL));
	WANT(HL_FILE_PARTY_LEFT, hl_offer_file(c, "nobody", "x", NULL, 1, &other)), WANT(HL_NO_OFFER, hl_refuse_file(c, 99));
	hl_free(NULL);
}

static hl_call call;
static hl_track exam;
static atomic_int played[3], said_wifi, said_cell;

// Each frame is full of its sender's letter.
static void *play(void *unused)
{
	hl_frame *f;
	hl_code code;
	while ((code = hl_read(call, -1, &f)) == HL_OK) {
		assert(!strcmp(f->from, "clinic") && f->encoding.data[f->encoding.size - 1] == 'c');
		assert(f->decode_only || f->age <= HL_DEADLINE_US);
		played[strcmp(f->track, "chest") ? f->video : 2]++;
		hl_free(f);
	}
	WANT(HL_ENDED, code);
	return unused;
}

static void send_file(void)
{
	hl_outgoing file;
	size_t taken;
	int64_t arrived;
	MUST(hl_offer_file(call, "clinic", "scan.txt", "text/plain", 6, &file));
	MUST(hl_outgoing_hurry(file, true));
	MUST(hl_outgoing_write(file, (const uint8_t *)"a scan", 6, -1, &taken));
	MUST(hl_outgoing_delivered(file, -1));
	MUST(hl_outgoing_progress(file, &arrived));
	assert(taken == 6 && arrived == 6);
	MUST(hl_outgoing_close(file));
}

static void show_file(int id)
{
	hl_incoming file;
	uint8_t text[32] = {0};
	MUST(hl_accept_file(call, id, &file));
	for (size_t have = 0, size = 1; size > 0; have += size)
		MUST(hl_incoming_read(file, text + have, 4, -1, &size));
	MUST(hl_incoming_close(file));
	printf("file: %s\n", text);
}

static void *listen_to(void *unused)
{
	for (char *event; hl_next_event(call, -1, &event) == HL_OK; hl_free(event)) {
		said_wifi |= strstr(event, "\"d2lmaQ==\"") != NULL; // "wifi" in base64
		if (strstr(event, "\"TrackChange\""))
			MUST(hl_want(call, "clinic", "chest", true, 0));
		if (strstr(event, "\"FileOffer\""))
			show_file(atoi(strstr(event, "\"ID\":") + 5));
		said_cell |= strstr(event, "\"Y2VsbA==\"") != NULL;
		if (!strstr(event, "\"Forecast\"") && !strstr(event, "\"Decision\""))
			puts(event);
	}
	return unused;
}

// film writes one tick of the call's camera, or of a track.
static void film(uint64_t source, const uint8_t *data)
{
	hl_order orders[HL_MAX_LAYERS];
	hl_encoding made[HL_MAX_LAYERS];
	size_t count;
	MUST(hl_orders(source, orders, &count));
	for (size_t i = 0; i < count; i++)
		made[i] = (hl_encoding){orders[i].layer, orders[i].key, orders[i].ref, data, orders[i].kbps * 1000 / 8 / 30};
	MUST(hl_write_video(source, hl_now(), made, count));
}

// talk sends until 60 more pictures and 100 more of each sound have come, and the other party has said that it has as many.
static void talk(atomic_int *said)
{
	static uint8_t data[HL_MAX_VIDEO_BYTES];
	memset(data, 't', sizeof(data));
	double most = -1;
	MUST(hl_audio_order(call, &most));
	assert(most >= 0 && most <= 32);
	int sounds = played[0] + 100, pictures = played[1] + 60, beats = played[2] + 100;
	for (int64_t start = hl_now(), heard = 0, seen = 0; played[0] < sounds || played[1] < pictures || played[2] < beats || !*said; usleep(2000)) {
		for (; heard * 20000 <= hl_now() - start; heard++)
			MUST(hl_write_audio(call, hl_now(), data, 80));
		for (; seen * 33333 <= hl_now() - start; seen++)
			film(call, data), film(exam, data);
	}
}

static void show(hl_code (*get)(hl_call, char **))
{
	char *text;
	MUST(get(call, &text));
	puts(text);
	hl_free(text);
}

int main(int argc, char **argv)
{
	if (argc != 4)
		return 2;
	setlinebuf(stdout);
	static atomic_int wifi_sockets, cell_sockets;
	hl_networks networks;
	MUST(hl_networks_new(&networks));
	MUST(hl_networks_up(networks, "wifi", count_socket, &wifi_sockets));
	MUST(hl_join(argv[1], argv[2], argv[3], networks, &call));
	misuse_handle(0), misuse_handle(networks), misuse_handle(-1), misuse_pointers(argv[1], argv[2], call, networks);
	MUST(hl_accepted(call, 30000));
	MUST(hl_publish(call, "exam", "motion", 0, &exam));
	pthread_t player, listener;
	pthread_create(&player, NULL, play, NULL);
	pthread_create(&listener, NULL, listen_to, NULL);
	talk(&said_wifi);

	MUST(hl_networks_up(networks, "cell", count_socket, &cell_sockets));
	MUST(hl_set_metered(call, "cell", true));
	MUST(hl_networks_down(networks, "wifi"));
	MUST(hl_set_state(call, false, false, true));
	bool recording = true;
	MUST(hl_recording(call, &recording));
	assert(!recording);
	MUST(hl_point(call, "{\"Party\": \"clinic\", \"Frame\": 7, \"Lines\": [[[0, 1]]]}"));
	send_file();
	MUST(hl_send(call, (const uint8_t *)"moved", 5));
	MUST(hl_ask_for_key(call, "clinic"));
	MUST(hl_vouch(call, 0, 5000));
	talk(&said_cell);
	show(hl_id), show(hl_party), show(hl_roster), show(hl_drops);
	printf("bound sockets on %d networks\n", (wifi_sockets > 0) + (cell_sockets > 0));

	char *report;
	MUST(hl_hangup(call, 30000, &report));
	printf("report: %s\n", report);
	hl_free(report);
	pthread_join(player, NULL);
	pthread_join(listener, NULL);
	MUST(hl_close(call));
	MUST(hl_track_close(exam));
	misuse_handle(call), misuse_handle(exam);
	MUST(hl_networks_close(networks));
	WRONG(hl_networks_close(networks));
	return 0;
}
