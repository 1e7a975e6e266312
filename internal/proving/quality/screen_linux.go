package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	width, height = 1280, 720
	// The film's frame number is in 12 cells of 32 pixels, at its top left and again at its bottom right. The last two cells are 1 and 0.
	cells, cell, numberBits = 12, 32, 10
	// A screen is kept for scoring this often. It is prime, so as not to keep step with the frames.
	sampleEvery = 199 * time.Millisecond
)

// A screen is an X server's frame buffer, from the corner of the other party's picture on. A pixel is blue, green, red and a spare byte.
type screen struct {
	pixels []byte
	stride int
}

// openScreen maps a file in xwd's format, and waits for the page's magenta border.
func openScreen(path string) (*screen, error) {
	const border, headerAt, strideAt, coloursAt, colourBytes = 8, 0, 12, 19, 12
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	all, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	word := func(i int) int { return int(binary.BigEndian.Uint32(all[4*i:])) }
	pixels, stride := all[word(headerAt)+colourBytes*word(coloursAt):], word(strideAt)
	for range 100 {
		for i := 0; i < len(pixels)-stride*(height+2*border); i += 4 {
			if bytes.HasPrefix(pixels[i:], []byte{255, 0, 255}) {
				return &screen{pixels[i+border*(stride+4):], stride}, nil
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil, errors.New("the page is not on the screen")
}

func (s *screen) code(x, y int) (code int) {
	for i := range cells {
		green := 0
		for d := 10; d < 24; d += 4 {
			green += int(s.pixels[(y+d)*s.stride+4*(x+i*cell+d)+1])
		}
		if green > 4*128 {
			code |= 1 << i
		}
	}
	return code
}

// frame is the number on the screen, or -1 if there is none or it is being redrawn.
func (s *screen) frame() int {
	top := s.code(0, 0)
	if top != s.code(width-cells*cell, height-cell) || top>>numberBits != 1 {
		return -1
	}
	return top - 1<<numberBits
}

// luma is BT.601's, with the video range.
func (s *screen) luma(into []byte) {
	for y := range height {
		row := s.pixels[y*s.stride:]
		for x := range width {
			into[y*width+x] = byte((6416*int(row[4*x])+33039*int(row[4*x+1])+16829*int(row[4*x+2])+32768)>>16 + 16)
		}
	}
}

// watch notes each new frame within 3 ms, in name.screen. Once from has come, it also keeps samples in name.luma.
func (s *screen) watch(ctx context.Context, name string, from time.Time) error {
	samples, err := os.Create(name + ".luma")
	if err != nil {
		return err
	}
	defer samples.Close()
	var notes []byte
	luma := make([]byte, width*height)
	for last := -1; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		n, t := s.frame(), time.Now()
		if n >= 0 && n != last {
			notes, last = fmt.Appendf(notes, "paint %.1f %d\n", millis(t), n), n
		}
		if t.Before(from) || n < 0 {
			continue
		}
		if s.luma(luma); s.frame() != n {
			continue
		}
		if _, err := samples.Write(luma); err != nil {
			return err
		}
		notes = fmt.Appendf(notes, "sample %.1f %d\n", millis(t), n)
		from = from.Add(t.Sub(from).Truncate(sampleEvery) + sampleEvery)
	}
	return os.WriteFile(name+".screen", notes, 0o644)
}
