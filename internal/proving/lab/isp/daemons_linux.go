package isp

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/harborline/harborline/internal/proving/lab/plumb"
)

const (
	// nat64Prefix has 96 bits. It is not the well-known one, so a party must ask for it.
	nat64Prefix = "2001:db8:64::"
	// NAT64Pool is where translated packets come from.
	NAT64Pool = "198.18.64.0/24"

	// ProxyUser and ProxyPassword are the login that the proxy wants.
	ProxyUser, ProxyPassword = "anna", "sesame"
)

// Shell runs a script in a namespace.
func Shell(in *plumb.Space, format string, args ...any) error {
	script := fmt.Sprintf(format, args...)
	return in.Do(func() error {
		if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", script, err, out)
		}
		return nil
	})
}

// A Router is where daemons run.
type Router struct {
	Space *plumb.Space
	// Dir is a folder for their settings, and NameServer the address that they ask for names.
	Dir, NameServer string
}

// StartNAT64 translates what is sent to the addresses that DNS64 gives.
func (r Router) StartNAT64() (stop func(), err error) {
	own := netip.MustParsePrefix(NAT64Pool).Addr().Next()
	return r.daemon(fmt.Sprintf("tun-device nat64\nipv4-addr %s\ndynamic-pool %s\nprefix %s/96\n", own, NAT64Pool, nat64Prefix),
		fmt.Sprintf("ip link set nat64 up && ip route replace %s dev nat64 && ip route replace %s/96 dev nat64", NAT64Pool, nat64Prefix),
		"tayga", "--nodetach", "--config")
}

// StartProxy allows CONNECT to these ports.
func (r Router) StartProxy(at netip.AddrPort, ports ...int) (stop func(), err error) {
	settings := fmt.Sprintf("Port %d\nListen %s\nBasicAuth %s %s\nMaxClients 1000\nLogLevel Critical\n", at.Port(), at.Addr(), ProxyUser, ProxyPassword)
	for _, port := range ports {
		settings += fmt.Sprintln("ConnectPort", port)
	}
	return r.daemon(settings, "ss -ltn | grep -q "+at.String(), "tinyproxy", "-d", "-c")
}

// daemon starts a program with a file of settings, and waits until a command of the shell's succeeds.
func (r Router) daemon(settings, ready string, args ...string) (stop func(), err error) {
	if _, err := exec.LookPath(args[0]); err != nil {
		return nil, fmt.Errorf("install %s: %w", args[0], err)
	}
	file := filepath.Join(r.Dir, args[0])
	if err := os.WriteFile(file+".conf", []byte(settings), 0o644); err != nil {
		return nil, err
	}
	cmd, ended := Command(file+".resolv", []string{r.NameServer}, append(args, file+".conf")...), make(chan struct{})
	if err := r.Space.Start(cmd, func(error) { close(ended) }); err != nil {
		return nil, err
	}
	stop = func() {
		cmd.Process.Kill()
		<-ended
	}
	if err := Shell(r.Space, "for i in $(seq 600); do { %s; } 2>/dev/null && exit; sleep 0.1; done; %[1]s", ready); err != nil {
		stop()
		return nil, fmt.Errorf("%s did not start: %w", args[0], err)
	}
	return stop, nil
}
