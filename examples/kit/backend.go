package kit

import (
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/harborline/harborline/backend"
)

//go:embed *.js *.css
var shared embed.FS

// A Person is someone whom the backend lets into the call.
type Person struct {
	// ID is the party's name, in ASCII. Name and Role are shown to the others.
	ID, Name, Role string
	// MaySend names the tracks that the others take from them.
	MaySend   []string
	MayRecord bool
	// NoPicture gives them an extra place, which leaves the four main ones to those who are seen.
	NoPicture bool
}

// An App is one call, its people and its page.
type App struct {
	Call   string
	People []Person
	Page   fs.FS
}

// Main starts a cluster, prints a link for each person, and serves until it is interrupted.
func (a App) Main() {
	port := flag.Int("port", 0, "the page's port on this machine, or 0 for any")
	out := flag.String("out", "out/recordings", "the `folder` for recordings")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := a.serve(ctx, *port, *out)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func (a App) serve(ctx context.Context, port int, out string) error {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "harborline-example")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	fmt.Println("Building and starting a cluster. The first time takes a minute or two.")
	c, err := startCluster(ctx, dir)
	if err != nil {
		return err
	}
	defer c.stop()
	r := &recorder{cluster: c, app: a, folder: out, outbox: dir}
	defer r.stop()

	// A secret in each link stands in for your sign-in.
	invited := map[string]Person{}
	fmt.Print("\nOpen each link in its own window. Wear headphones, or they will hear each other.\n\n")
	for _, p := range a.People {
		secret := rand.Text()
		invited[secret] = p
		fmt.Printf("  %-12s http://%s/#%s\n", p.Role+":", listener.Addr(), secret)
	}
	fmt.Println("\nCtrl-C stops it.")
	server := &http.Server{Handler: a.routes(c, r, invited), ReadHeaderTimeout: time.Minute}
	go server.Serve(listener)
	<-ctx.Done()
	return server.Close()
}

func (a App) routes(c *cluster, r *recorder, invited map[string]Person) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(a.Page))
	mux.Handle("GET /kit/", http.StripPrefix("/kit", http.FileServerFS(shared)))
	mux.Handle("GET /harborline/", http.StripPrefix("/harborline", httputil.NewSingleHostReverseProxy(c.site)))
	route := func(pattern string, may func(Person) bool, answer func(Person) (any, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, request *http.Request) {
			if p, known := invited[request.Header.Get("Invitation")]; !known || !may(p) {
				http.Error(w, "Your link does not allow this. Use one that the example has just printed.", http.StatusForbidden)
			} else if body, err := answer(p); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			} else {
				json.NewEncoder(w).Encode(body)
			}
		})
	}
	anyone, mayRecord := func(Person) bool { return true }, func(p Person) bool { return p.MayRecord }
	var visits visits
	token := func(p Person, takesOver bool) (any, error) {
		claims := backend.Claims{Call: a.Call, PartyName: p.Name, PartyRole: p.Role, MaySend: p.MaySend, NoPicture: p.NoPicture, TakesOver: takesOver}
		claims.Subject, claims.Since = p.ID, jwt.NewNumericDate(visits.enter(p.ID, time.Now()))
		token, err := c.sign(claims)
		return map[string]any{"url": c.webURL, "token": token, "role": p.Role, "mayRecord": p.MayRecord}, err
	}
	route("POST /token", anyone, func(p Person) (any, error) { return token(p, false) })
	// This puts out the device that they are on. So ask for more than a link here, such as their password again.
	route("POST /move", anyone, func(p Person) (any, error) { return token(p, true) })
	route("PUT /recorder", mayRecord, func(Person) (any, error) { return nil, r.start() })
	route("GET /recorder", mayRecord, func(Person) (any, error) { return r.outcomes(), nil })
	route("DELETE /recorder", mayRecord, func(Person) (any, error) { r.stop(); return r.outcomes(), nil })
	return mux
}

const tokenLife = 12 * time.Hour
