package scenario

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/sys/textfile"
)

const traceHeader = "t_ms,kbps,loss_pct,delay_ms"

var (
	traceColumns = strings.Split(traceHeader, ",")
	traceLimits  = [4]float64{1e11, 1e9, 100, 1e9}
	// headerLine names the first column, and is no comment.
	headerLine = regexp.MustCompile(`(?im)^[^#\n]*\bt_ms\b.*$`)
	// grouped is a number whose dot or comma may separate thousands, depending on the spreadsheet's language.
	grouped = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
)

// LoadTrace reads a trace file.
func LoadTrace(path string) (*Trace, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return ParseTrace(path, text)
}

// ParseTrace reads a trace, and names the file in its errors. A header says how the columns are separated and ordered,
// and may have others among them, and a title above. With no header, they are traceHeader's.
func ParseTrace(file string, text []byte) (*Trace, error) {
	text = bytes.ReplaceAll(bytes.ReplaceAll(textfile.Decode(text), []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	r := traceReader{separator: ',', place: [4]int{0, 1, 2, 3}, width: 4}
	header := headerLine.Find(text)
	if i := bytes.IndexAny(header, ",;\t"); i >= 0 {
		r.separator, r.inTitle = rune(header[i]), true
	}
	rows := csv.NewReader(bytes.NewReader(text))
	rows.Comma, rows.Comment, rows.FieldsPerRecord, rows.LazyQuotes, rows.ReuseRecord = r.separator, '#', -1, true, true
	line := 1
	for {
		cells, err := rows.Read()
		if err == io.EOF {
			break
		} else if err == nil {
			line, _ = rows.FieldPos(0)
			err = r.take(cells)
		}
		if err != nil {
			return nil, &Error{file, line, err.Error()}
		}
	}
	if len(r.Rows) < 2 || r.Length() == 0 {
		return nil, &Error{file, line, "a trace needs a row at 0 and a later one that marks its end"}
	}
	return &r.Trace, nil
}

type traceReader struct {
	Trace
	separator rune
	// place has where each of traceColumns is, in rows of width cells.
	place [4]int
	width int
	// inTitle is set until the header has come.
	inTitle bool
}

func (r *traceReader) take(cells []string) error {
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	if len(cells) == 0 || strings.HasPrefix(cells[0], "#") {
		return nil
	}
	if column(cells, traceColumns[0]) >= 0 {
		return r.takeHeader(cells)
	}
	if _, err := strconv.ParseFloat(cells[0], 64); err != nil && r.inTitle {
		return nil
	}
	return r.takeRow(cells)
}

func column(header []string, name string) int {
	return slices.IndexFunc(header, func(cell string) bool { return strings.EqualFold(strings.Trim(cell, `"`), name) })
}

func (r *traceReader) takeHeader(cells []string) error {
	for i, name := range traceColumns {
		if r.place[i] = column(cells, name); r.place[i] < 0 {
			return fmt.Errorf("the header has no column %s: want %s", name, traceHeader)
		} else if column(cells[r.place[i]+1:], name) >= 0 {
			return fmt.Errorf("the header has the column %s twice", name)
		}
	}
	r.width, r.inTitle = len(cells), false
	return nil
}

func (r *traceReader) takeRow(cells []string) (err error) {
	if len(cells) > r.width || len(cells) <= slices.Max(r.place[:]) {
		return fmt.Errorf("a row has the %d columns of the header (%s), and this one has %d", r.width, traceHeader, len(cells))
	}
	var v [4]float64
	for i := range v {
		if v[i], err = r.number(i, cells[r.place[i]]); err != nil {
			return err
		}
	}
	row := Row{millis(v[0]), Conditions{v[1], v[2], millis(v[3])}}
	switch {
	case len(r.Rows) == 0 && row.At != 0:
		return errors.New("the first row must be at 0")
	case len(r.Rows) > 0 && row.At < r.Length():
		return errors.New("this row is earlier than the one before")
	}
	r.Rows = append(r.Rows, row)
	return nil
}

// number takes a comma for the decimal point between semicolons, and no separator of thousands.
func (r *traceReader) number(column int, cell string) (float64, error) {
	name, limit, digits := traceColumns[column], traceLimits[column], cell
	if r.separator != ',' && limit >= 1000 && grouped.MatchString(cell) {
		return 0, fmt.Errorf("%s is %q, which may be thousands or a fraction: leave out the separator, or add a fourth decimal", name, cell)
	}
	if r.separator == ';' {
		digits = strings.Replace(cell, ",", ".", 1)
	}
	v, err := strconv.ParseFloat(digits, 64)
	if err != nil || !(v >= 0 && v <= limit) {
		return 0, fmt.Errorf("%s is %q, want a plain number from 0 to %g, such as 1234.5", name, cell, limit)
	}
	return v, nil
}

func millis(ms float64) time.Duration { return time.Duration(math.Round(ms * 1e6)) }

// CSV returns the trace as a file's contents.
func (tr *Trace) CSV() []byte {
	out := []byte(traceHeader + "\n")
	for _, r := range tr.Rows {
		for _, v := range []float64{float64(r.At) / 1e6, r.Kbps, r.LossPct, float64(r.Delay) / 1e6} {
			out = append(strconv.AppendFloat(out, v, 'f', -1, 64), ',')
		}
		out[len(out)-1] = '\n'
	}
	return out
}
