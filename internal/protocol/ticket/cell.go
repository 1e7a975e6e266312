package ticket

import "strings"

// cellMark is in no alias, and in no cell's name.
const cellMark = "~"

// InCell returns a Ticket's Call for an alias in a cell of coordinators. Cell 0 has no name here.
func InCell(alias, cell string) string {
	if cell == "" {
		return alias
	}
	return alias + cellMark + cell
}

// CellOf returns the cell that a Ticket's Call is of, so that a relay knows whose silence could hide a removal.
func CellOf(call string) string {
	_, cell, _ := strings.Cut(call, cellMark)
	return cell
}
