#!/usr/bin/env python3
"""A play passes with the breaches in its rows, and in no other way."""
import pathlib, re, unittest

import expect

HERE = pathlib.Path(__file__).parent
ROWS = expect.read("# a comment\ntcp | B5 no gap over 1.5 s | 1 | 3 | T3")
GAPS, END = "BROKEN B5 no gap over 1.5 s: %d\n", "1 checks failed\n"
STALLS = "      %d stall of the machine: median 110 ms, most %d ms\n"


class Expect(unittest.TestCase):
    def test_verdicts(self):
        for said, known, want in [
            (GAPS % 3 + END, "| T3 |", []),
            (GAPS % 4 + END, "| T3 |", ["WORSE"]),
            (GAPS % 3 + END, "| T3h |", ["NEW"]),
            ("no promise was broken\n", "T3", ["GONE"]),
            (GAPS % 1 + "BROKEN B13 listed once: 1\n" + END, "T3", ["NEW"]),
            ("BROKEN the play did not run to its end\n" + GAPS % 1 + END, "T3", ["NEW"]),
            (GAPS % 1 + "Traceback\n", "T3", ["NEW"]),
            (STALLS % (2, 120) + GAPS % 1 + END, "T3", []),
            (STALLS % (200, 120) + GAPS % 1 + END, "T3", ["VOID"]),
            (STALLS % (1, 900) + GAPS % 9 + "BROKEN B10 G3 kept: 1\n" + END, "T3", ["VOID", "NEW"]),
        ]:
            with self.subTest(said):
                self.assertEqual([c.split()[0] for c in expect.complaints(ROWS, known, said)], want)

    def test_nothing_excuses_loss_duplicates_disorder_or_a_failed_removal(self):
        for check in "B10 G3 kept", "B13 listed once", "B1 B6 in order, once", "C11 removal":
            self.assertRaises(ValueError, expect.read, f"store | {check} | 0 | 1 | T3")

    def test_each_row_names_a_play_and_a_check(self):
        checks = {name.split(" (")[0] for name in re.findall(r'hold\(f?"([^"]+)"', (HERE / "check.py").read_text())}
        for row in expect.read((HERE.parent / "expected.txt").read_text()):
            self.assertIn(row.check.split(" (")[0], checks)
            self.assertIn(f'"{row.play}": ', (HERE.parent / "plays.go").read_text())


if __name__ == "__main__":
    unittest.main()
