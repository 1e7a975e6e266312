#!/usr/bin/env python3
"""expect.py TABLE KNOWN_ISSUES PLAY < what check.py said: holds a play to its expected breaches. Exits 1 unless it had just those."""
import collections, re, sys

Row = collections.namedtuple("Row", "play check least most cause")
# Loss, duplicates, order, removal and wrong counts have no excuse.
NEVER = re.compile(r"(B1|B1[0-3]|C1|C4|C5|C9|C11|G[1-3]|S[2378]|B3 never|B3 no) ")
OF_TIME = re.compile(r"(N[56] )?(B5|B1[4-7]|C[67]|C18|C17 (a place|set-up)|C13 Hangup|S5 a sound|X5 a tool('s media| is given nothing)) ")
# A process that waits for a core as long as a relay keeps a packet, or briefly but this often, loses media that no fault took.
LONGEST_STALL_MS, MOST_STALLS = 300, 50


def read(table):
    rows = [Row(*re.split(r" *\| *", line)) for line in table.splitlines() if line and line[0] != "#"]
    if barred := [row for row in rows if NEVER.match(row.check)]:
        raise ValueError(f"nothing may excuse {barred}")
    return [row._replace(least=int(row.least), most=int(row.most)) for row in rows]


def complaints(rows, known_issues, said):
    if not re.search(r"(?m)^(no promise was broken|\d+ checks failed)$", said):
        return ["NEW the checker did not finish"]
    broken = {check: int(count or 1) for check, count in re.findall(r"(?m)^BROKEN (.*?)(?:: (\d+))?$", said)}
    stalls = re.search(r"(\d+) stall of the machine: .* most (\d+) ms", said)
    void = stalls and (int(stalls[1]) > MOST_STALLS or int(stalls[2]) > LONGEST_STALL_MS)
    found = [f"VOID for checks of time: {stalls[1]} stalls of up to {stalls[2]} ms"] if void else []
    expected = {row.check: row for row in rows}
    for check in sorted({*broken, *expected}):
        count, row = broken.get(check, 0), expected.get(check)
        if void and OF_TIME.match(check):
            continue
        if not row:
            found.append(f"NEW {check}: {count}")
        elif not re.search(rf"\b{re.escape(row.cause)}\b", known_issues):
            found.append(f"NEW {check}: {count}, and the known issues no longer have {row.cause}")
        elif count > row.most:
            found.append(f"WORSE {check}: {count}, where {row.cause} explains {row.most}")
        elif count < row.least:
            found.append(f"GONE {check}: if {row.cause} is mended, delete its row")
    return found


if __name__ == "__main__":
    table, known_issues, play = sys.argv[1:]
    rows = [row for row in read(open(table).read()) if row.play == play]
    found = complaints(rows, open(known_issues).read(), sys.stdin.read())
    print("; ".join(found) or "as expected")
    sys.exit(bool(found))
