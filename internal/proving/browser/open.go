// Package browser puts headless browsers into the lab: as parties that run Harborline's own page,
// as the peer to compare with on their own WebRTC, or as a real encoder in front of a native party.
package browser

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// The browsers, and Program is Chromium's name on Debian.
const (
	Chromium, Firefox = "chromium", "firefox"
	Program           = Chromium
)

// Find says what is missing, if a browser cannot be run.
func Find(name string) error {
	if name != Chromium && name != Firefox {
		return fmt.Errorf("browser %q: want %s or %s", name, Chromium, Firefox)
	}
	_, err := exec.LookPath(name)
	if err == nil && name == Firefox {
		_, err = exec.LookPath(soundServer)
	}
	if err != nil {
		return fmt.Errorf("install it first: %w", err)
	}
	return nil
}

// A Window is a browser of its own, with a fake microphone and camera.
type Window struct {
	// Browser is Chromium if it is empty.
	Browser string
	// Film is what Chromium's camera shows, if not its own pattern.
	Film string
	// Profile is a folder with a short path, for a browser that should remember. Without one it starts afresh.
	Profile string
	Log     io.Writer
}

// Open shows a page in Chromium. It returns when ctx ends or the browser does.
func Open(ctx context.Context, url, film string, log io.Writer) error {
	return Window{Film: film, Log: log}.Open(ctx, url)
}

// Open shows a page. It returns when ctx ends or the browser does.
func (w Window) Open(ctx context.Context, url string) (err error) {
	if w.Profile == "" {
		if w.Profile, err = os.MkdirTemp("", "harborline-browser"); err != nil {
			return err
		}
		defer os.RemoveAll(w.Profile)
	}
	name, args := Chromium, w.chromiumArgs()
	if w.Browser == Firefox {
		name, args = Firefox, []string{"--headless", "--no-remote", "--profile", w.Profile}
		if err := os.WriteFile(filepath.Join(w.Profile, "user.js"), []byte(firefoxPreferences), 0o644); err != nil {
			return err
		}
		// Firefox's audio runs only with a sound card, so it is given one that plays to nowhere.
		card := w.command(ctx, soundServer, "-n", "--exit-idle-time=-1", "--disable-shm", "--use-pid-file=no", "--log-level=error",
			"-L", "module-null-sink rate=48000 norewinds=1", "-L", "module-native-protocol-unix auth-anonymous=1 socket="+w.soundSocket())
		if err := card.Start(); err != nil {
			return err
		}
		defer card.Wait()
		defer card.Cancel()
	}
	if err := w.command(ctx, name, append(args, url)...).Run(); ctx.Err() == nil {
		return errors.Join(fmt.Errorf("%s ended by itself", name), err)
	}
	return nil
}

const soundServer = "pulseaudio"

func (w Window) soundSocket() string { return filepath.Join(w.Profile, "sound") }

func (w Window) command(ctx context.Context, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Env = append(os.Environ(), "HOME="+w.Profile, "TMPDIR="+w.Profile, "PULSE_SERVER=unix:"+w.soundSocket())
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = w.Log, w.Log, 5*time.Second
	confine(cmd)
	return cmd
}

// ChromiumFlags are those of any Chromium in a test. Neither browser may look up a real name, so neither calls home.
// The tests' servers are known by their addresses, or under .test.
func ChromiumFlags(profile string) []string {
	args := []string{"--disable-gpu", "--no-first-run", "--no-proxy-server", "--disable-background-networking", "--disable-component-update",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 198.18.*, EXCLUDE *.test, EXCLUDE *.test.", "--user-data-dir=" + profile, "--enable-logging=stderr",
		"--use-fake-ui-for-media-stream", "--autoplay-policy=no-user-gesture-required"}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // or it will not start
	}
	return args
}

func (w Window) chromiumArgs() []string {
	args := append(ChromiumFlags(w.Profile), "--headless", "--disable-dev-shm-usage", "--use-fake-device-for-media-stream=fps=30",
		"--allow-loopback-in-peer-connection", "--disable-features=WebRtcHideLocalIpsWithMdns")
	if w.Film != "" {
		args = append(args, "--use-file-for-fake-video-capture="+w.Film)
	}
	return args
}

const firefoxPreferences = `
user_pref("network.dns.disabled", true);
user_pref("network.proxy.type", 0);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);
user_pref("datareporting.policy.dataSubmissionEnabled", false);
user_pref("browser.aboutwelcome.enabled", false);
user_pref("browser.startup.homepage_override.mstone", "ignore");
user_pref("devtools.console.stdout.content", true);
user_pref("media.navigator.streams.fake", true);
user_pref("media.navigator.permission.disabled", true);
user_pref("media.devices.unfocused.enabled", true);
user_pref("media.autoplay.default", 0);
user_pref("media.autoplay.block-webaudio", false);
user_pref("media.peerconnection.ice.loopback", true);
user_pref("media.peerconnection.ice.obfuscate_host_addresses", false);
`
