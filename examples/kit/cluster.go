// Package kit is what the telehealth and assist examples share: a cluster on this machine, a backend's few routes, and the common parts of a page.
package kit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/harborline/harborline/backend"
)

// A cluster is `harborline up`. A real backend has these fields in its settings instead.
type cluster struct {
	// url is the coordinators' for native parties, and webURL for pages. site serves the JavaScript package.
	url, webURL string
	site        *url.URL
	signer      *backend.Signer
	client      *http.Client
	binary      string
	process     *exec.Cmd
}

func startCluster(ctx context.Context, dir string) (*cluster, error) {
	c := &cluster{binary: filepath.Join(dir, "harborline")}
	if said, err := exec.CommandContext(ctx, "go", "build", "-o", c.binary, "github.com/harborline/harborline/cmd/harborline").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("run this in a clone of Harborline: %w\n%s", err, said)
	}
	c.process = exec.Command(c.binary, "up", "--port", "0", "--dir", dir)
	c.process.Stderr = os.Stderr
	out, err := c.process.StdoutPipe()
	if err = errors.Join(err, c.process.Start()); err != nil {
		return nil, err
	}
	var said string
	for lines := bufio.NewScanner(out); !strings.Contains(said, "Ctrl-C") && lines.Scan(); {
		said += lines.Text() + " "
	}
	found := regexp.MustCompile(`http://(\S+)/#.*url: '(\S+)'.*--url (\S+)`).FindStringSubmatch(said)
	if found == nil {
		return nil, errors.Join(errors.New("the cluster did not start"), c.stop())
	}
	c.site, c.webURL, c.url = &url.URL{Scheme: "http", Host: found[1], Path: "/src"}, found[2], found[3]
	if c.signer, err = backend.Load(filepath.Join(dir, "keys", "backend")); err != nil {
		return nil, errors.Join(err, c.stop())
	}
	ca, err := os.ReadFile(filepath.Join(dir, "keys", "backend", "ca.pem"))
	if err != nil {
		return nil, errors.Join(err, c.stop())
	}
	c.client = newClient(ca)
	return c, nil
}

func (c *cluster) sign(claims backend.Claims) (string, error) {
	return c.signer.Sign(claims, time.Now(), tokenLife)
}

func (c *cluster) stop() error {
	c.process.Process.Signal(os.Interrupt)
	return c.process.Wait()
}
