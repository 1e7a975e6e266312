package telephone

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// These are other programs' telephones. Each plays back what it hears, so the doctor hears her own note from it.

// run lasts as long as the test, and shows its output if that fails.
func run(t *testing.T, dir, program string, args ...string) {
	var output bytes.Buffer
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, &output, &output
	must(t, cmd.Start())
	t.Cleanup(func() {
		if cmd.Wait(); t.Failed() {
			t.Log(output.String())
		}
	})
}

func awaitListener(t *testing.T, addr netip.AddrPort) {
	await(t, "the program listens", func() bool {
		conn, err := net.Dial("tcp", addr.String())
		return err == nil && conn.Close() == nil
	})
}

// baresip returns where it takes SIP, with TLS at the next port, and a way to type at it.
func baresip(t *testing.T, account string, certificate []byte) (addr netip.AddrPort, press func(string)) {
	program, dir := need.Program(t, "baresip"), t.TempDir()
	addr, console := spare(t, 4), spare(t, 4)
	config := fmt.Sprintf("sip_listen %v\nnet_interface 127.0.0.1\ncons_listen %v\naudio_player aubridge,echo\naudio_source aubridge,echo\naudio_alert aubridge,bell\n", addr, console) +
		"sip_certificate " + filepath.Join(dir, "cert.pem") + "\nmodule_path /usr/lib/baresip/modules\nmodule_tmp account.so\nmodule_app menu.so\n"
	for _, module := range []string{"cons", "opus", "g711", "srtp", "aubridge"} {
		config = strings.Replace(config, "module_tmp", "module "+module+".so\nmodule_tmp", 1)
	}
	for name, text := range map[string][]byte{"config": []byte(config), "accounts": []byte(account + ";regint=0;answermode=auto\n"), "cert.pem": certificate} {
		must(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	run(t, dir, program, "-4", "-f", dir)
	awaitListener(t, console)
	conn, err := net.Dial("tcp", console.String())
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return addr, func(keys string) { fmt.Fprint(conn, keys) }
}

func TestOtherProgramsTelephones(t *testing.T) {
	need.Time(t)
	cluster, secure := localtest.Start(t, "r1"), certified(t)
	key, err := x509.MarshalPKCS8PrivateKey(secure.Certificates[0].PrivateKey)
	must(t, err)
	certificate := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificates[0].Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	dialOut := func(t *testing.T, call, trunk string) site {
		c := configFor(t, trunk)
		c.TLS = secure
		s := newSite(t, cluster, c)
		doctor := s.join(s.Token(call, "doctor"), doctorHz)
		s.ask("PUT", "leg", Request{Token: s.phoneToken(call), To: "100"})
		s.awaitLeg("leg", talking, "")
		doctor.hears(t, "the doctor", doctorHz)
		return s
	}
	for _, c := range []struct{ transport, codec, encryption string }{{"udp", "PCMU/8000/1", ""}, {"tcp", "PCMA/8000/1", ""}, {"tls", "opus/48000/2", ";mediaenc=srtp-mand"}} {
		t.Run("baresip answers by "+c.transport, func(t *testing.T) {
			t.Parallel()
			addr, press := baresip(t, fmt.Sprintf("<sip:100@127.0.0.1;transport=%s>;audio_codecs=%s%s", c.transport, c.codec, c.encryption), certificate)
			if c.transport == "tls" {
				addr = netip.AddrPortFrom(addr.Addr(), addr.Port()+1)
			}
			s := dialOut(t, c.transport, fmt.Sprintf("sip:%v;transport=%s", addr, c.transport))
			press("/hangup\n")
			s.awaitLeg("leg", ended, "hung_up")
		})
	}
	t.Run("baresip dials in by a password and a PIN, and holds the call", func(t *testing.T) {
		t.Parallel()
		c := configFor(t, "sip:trunk.invalid")
		c.DialInPassword = password
		s := newSite(t, cluster, c)
		doctor := s.join(s.Token("in", "doctor"), doctorHz)
		pin := s.ask("PUT", "leg", Request{Token: s.phoneToken("in")}).PIN
		_, press := baresip(t, "<sip:5550101@127.0.0.1>;audio_codecs=PCMU/8000/1;auth_pass="+password, certificate)
		press(fmt.Sprintf("/dial sip:100@%v\n", s.Addr()))
		await(t, "it is asked for its PIN", s.answered)
		press("/sndcode " + pin + "\n")
		s.awaitLeg("leg", talking, "")
		doctor.hears(t, "the doctor", doctorHz)
		press("/hold\n")
		await(t, "it holds", s.held)
		press("/resume\n")
		await(t, "it resumes", func() bool { return !s.held() }) // its echo does not start again
	})
	t.Run("SIPp answers", func(t *testing.T) {
		t.Parallel()
		addr := spare(t, 4)
		port := func(a netip.AddrPort) string { return strconv.Itoa(int(a.Port())) }
		run(t, t.TempDir(), need.Program(t, "sipp"), "-sn", "uas", "-t", "t1", "-i", "127.0.0.1", "-p", port(addr), "-mi", "127.0.0.1", "-mp", port(spare(t, 4)), "-rtp_echo", "-nostdin")
		awaitListener(t, addr)
		dialOut(t, "sipp", fmt.Sprintf("sip:%v;transport=tcp", addr))
	})
}

// anyLine reports whether f is true of any answered call's.
func (s site) anyLine(f func(*dialog) bool) (found bool) {
	s.agent.byID.Range(func(_, d any) bool {
		found = f(d.(*dialog))
		return !found
	})
	return found
}

func (s site) answered() bool {
	return s.anyLine(func(d *dialog) bool {
		confirmed := d.changing.TryLock()
		if confirmed {
			d.changing.Unlock()
		}
		return confirmed && d.line.Codec() != ""
	})
}

func (s site) held() bool { return s.anyLine(func(d *dialog) bool { return d.line.Silent() == 0 }) }
