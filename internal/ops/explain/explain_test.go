package explain

import (
	"os"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

func ExampleExplain() {
	began := time.Date(2027, 1, 4, 9, 30, 0, 0, time.UTC)
	clinic := report.Report{
		Party: "clinic", Stay: report.StayName(1 << 32), Format: report.Format, Started: began, Seconds: 300, Client: "js v1 Chrome/140 Windows", Region: "eu",
		Streams: []report.Stream{{From: "tech", Seconds: 278, BadSeconds: 31, FrozenSeconds: 25, MushSeconds: 6, BrokenAudioSeconds: 9, Meeting: 1 ^ 2, Dialled: 20, Spells: report.Spells{
			{At: 30, Seconds: 9, Over: 40, Cause: report.Uplink, Leg: report.Sender},
			{At: 100, Seconds: 2, Cause: report.Relay, Leg: "relay:eu-1"},
			{At: 200, Seconds: 20, Cause: report.Unknown},
		}}},
	}
	tech := report.Report{
		Party: "tech", Stay: report.StayName(2 << 32), Format: report.Format, Started: began.Add(20 * time.Second), Seconds: 280, Client: "go\x1b[2J\n", Network: "cellular",
		Moves: []report.Move{{Path: "relay:eu-1"}, {Path: "relay:eu-2"}}, Troubles: report.Spells{{At: 185, Seconds: 8, Cause: report.Processor}}, Parts: 1,
	}
	part := report.Report{Party: "tech", Stay: tech.Stay, Format: report.Format, Started: tech.Started, Part: 1, Streams: []report.Stream{{From: "clinic", Seconds: 278, CameraOffSeconds: 40}}}
	older := report.Report{Party: "nurse", Started: began.Add(time.Hour), Seconds: 44, Streams: []report.Stream{{From: "clinic", BadSeconds: 3}}}
	Explain(report.Call{Reports: []report.Report{older, tech, part, clinic}}).Print(os.Stdout)
	// Output:
	// Bad seconds, over all that the parties received: 34 of 600 (5.7%).
	// As far as the reports can tell, they put down 12 to an unknown cause, 11 to tech's processor, 9 to tech's uplink and 2 to relay eu-1.
	// The call is not reconciled, so a party's report may be missing: it is still there, or ended without hanging up.
	//
	// clinic dialled at 2027-01-04 09:30:00 UTC by its own clock, and stayed for 5:00.
	//   Client: js v1 Chrome/140 Windows. Region: eu.
	//   From tech: bad for 31 of 278 s, 25 frozen, 6 blurred and 9 with broken sound.
	//     0:30 to 1:10, 9 s on and off  probably tech's uplink: it was too thin, or lost or delayed packets
	//     1:40 for 2 s    probably relay eu-1: it failed, or did so badly that the call left it
	//     3:20 for 4 s    an unknown cause: nothing that was measured shows where
	//     3:24 for 11 s   probably tech's processor: the program was held up, or its encoder fell behind
	//     3:35 for 5 s    an unknown cause: nothing that was measured shows where
	//
	// tech dialled at 2027-01-04 09:30:20 UTC by its own clock, and stayed for 4:40.
	//   Client: go�[2J�. Network: cellular. Sent by: relay:eu-1, relay:eu-2.
	//   From clinic: none of 278 s was bad. For 40 s there was no picture to judge: the camera was off or not wanted, or it or its encoder had failed.
	//
	// nurse dialled at 2027-01-04 10:30:00 UTC by its own clock, and stayed for 0:44.
	//   From clinic: bad for 3 of 44 s. Its client does not say when or why.
}
