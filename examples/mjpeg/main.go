// Mjpeg plugs a real encoder into a call: the standard library's JPEG, which needs
// nothing installed. The SDK's target steers its quality. It sends a moving test
// picture for ten seconds, and decodes what the other party sends. Start
// `harborline up`, and run these in two terminals:
//
//	go run ./examples/mjpeg 127.0.0.1:7400 $(harborline token c3 tech)
//	go run ./examples/mjpeg 127.0.0.1:7400 $(harborline token c3 clinic)
//
// Every JPEG is a key frame. The example of Call.WriteVideo shows an encoder that predicts.
package main

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/jpeg"
	"log"
	"math"
	"os"
	"time"

	"github.com/harborline/harborline"
)

const width, height, perSecond = 320, 180, 30

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: mjpeg URL TOKEN")
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	call, err := harborline.Join(ctx, os.Args[1], os.Args[2], harborline.Options{KeyFramesOnly: true})
	if err != nil {
		log.Fatal(err)
	}
	go watch(ctx, call)
	var e encoder
	camera := time.Tick(time.Second / perSecond)
	for tick := range 10 * perSecond {
		captured := <-camera
		var encodings []harborline.Encoding
		if orders := call.Orders(); len(orders) > 0 {
			data := e.encode(film(tick), orders[0].Kbps)
			for _, o := range orders { // the first is the thinnest, and this encoder gives every layer the same
				encodings = append(encodings, harborline.Encoding{Layer: o.Layer, Key: true, Data: data})
			}
			if tick%perSecond == 0 {
				fmt.Printf("asked for %.0f kbit/s: quality %d\n", orders[0].Kbps, e.quality)
			}
		}
		if err := call.WriteVideo(captured, encodings...); err != nil { // a skipped tick is written too
			log.Fatal(err)
		}
	}
	if _, err := call.Hangup(ctx); err != nil {
		log.Fatal(err)
	}
	fmt.Println("The report is stored.")
}

// An encoder is JPEG with rate control.
type encoder struct {
	quality int
	// debt is the bytes that earlier frames took beyond their share.
	debt float64
}

// encode makes one frame, or none if even the lowest quality is over the target.
func (e *encoder) encode(picture image.Image, kbps float64) []byte {
	share := kbps * 1000 / 8 / perSecond
	if e.debt > share {
		e.debt -= share
		return nil
	}
	var out bytes.Buffer
	jpeg.Encode(&out, picture, &jpeg.Options{Quality: e.quality}) // a buffer cannot fail
	size := float64(out.Len())
	e.debt = max(e.debt+size-share, 0)
	// Fall fast and rise slowly, since only too many bytes can freeze the picture.
	step := min(math.Floor(20*math.Log2(share/size)), 3)
	e.quality = min(max(e.quality+int(step), 1), 95)
	return out.Bytes()
}

// film stands in for a camera, with rings that spread.
func film(tick int) image.Image {
	picture := image.NewGray(image.Rect(0, 0, width, height))
	for i := range picture.Pix {
		x, y := i%width-width/2, i/width-height/2
		picture.Pix[i] = uint8((x*x+y*y)/32 - 4*tick)
	}
	return picture
}

func watch(ctx context.Context, call *harborline.Call) {
	decoded := 0
	for f, err := call.Read(ctx); err == nil; f, err = call.Read(ctx) {
		if f.Kind != harborline.Video || f.DecodeOnly {
			continue
		}
		picture, err := jpeg.Decode(bytes.NewReader(f.Data))
		if err != nil {
			log.Printf("%s is not sending JPEG: %v", f.From, err)
			continue
		}
		if decoded++; decoded%perSecond == 1 {
			fmt.Printf("decoded %v from %s, at %d kbit/s\n", picture.Bounds().Size(), f.From, len(f.Data)*8*perSecond/1000)
		}
	}
}
