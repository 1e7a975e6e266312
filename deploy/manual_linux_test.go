package deploy_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

// machine is the start of a script that runs on a fresh machine: an empty /etc, /var/lib and /usr/local/bin, and no network
// but loopback. It ends in a home folder that only its owner can enter, where the administrator has what step 2 says to copy.
const machine = `
ip link set lo up; mount -t tmpfs -o mode=755 none /var/lib; mount -t tmpfs none /var/log; mount -t tmpfs -o mode=755 none /usr/local/bin
mount -t tmpfs -o mode=755 none /etc; echo root:x:0:0::/:/bin/sh >/etc/passwd; echo root:x:0: >/etc/group; echo USERGROUPS_ENAB yes >/etc/login.defs
cp -r "$DEPLOY" "$HOME/deploy"; cp "$BINARY" "$HOME/harborlined"; cd "$HOME"; chmod 700 .
mkdir -p /etc/systemd/system; touch cert.pem key.pem; umask 022
sudo() { if [ "$1" = -u ]; then user=$2; shift 2; setpriv --reuid "$user" --regid "$user" --clear-groups "$@"; else "$@"; fi; }
./harborlined keys new --keys keys
ROLE=coordinator at="--url 127.0.0.1:7400 --keys keys/operator"
serve() {
	setpriv --reuid harborline --regid harborline --clear-groups harborlined coordinator --peers 127.0.0.1:7400 --keys /etc/harborline/keys --data /var/lib/harborline "$@" &
	for try in $(seq 300); do harborlined reports export $at >/dev/null 2>&1 && return; sleep 0.2; done; false
}
stop() { kill $!; wait $!; }
`

// block returns the lines of a page's code block that has some words, but for those that are for a relay.
func (h host) block(page, words string) string {
	found := regexp.MustCompile(`(    .*\n)*    .*` + words + `.*\n(    .*\n)*`).FindString(h.read("../docs/" + page))
	if found == "" {
		h.Fatalf("%s has no command with %q", page, words)
	}
	return regexp.MustCompile(`.*# on a relay\n`).ReplaceAllString(strings.ReplaceAll(found, "--coordinators 5", "--coordinators 1"), "")
}

func TestTheManualsCommandsInstallACoordinatorAndRestoreItAsItsOwnUser(t *testing.T) {
	need.Root(t)
	h := newHost(t)
	for _, program := range []string{"ip", "setpriv", "useradd"} {
		need.Program(t, program)
	}
	script := machine + h.block("deploy.md", "useradd") + `
		echo AWS_SECRET_ACCESS_KEY=secret >>/etc/harborline/node.env
		if sudo -u harborline cat /etc/harborline/node.env; then echo "every user can read node.env"; false; fi
		serve --bootstrap; harborlined reports backup reports.bak $at; stop
	` + h.block("coordinators.md", "mv /var/lib") + h.block("coordinators.md", "reports restore") + "serve; stop\n" +
		h.block("coordinators.md", "reports accept-loss") + "serve; stop\n"
	here, _ := os.Getwd()
	shell := exec.CommandContext(t.Context(), need.Program(t, "unshare"), "--mount", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-exc", script)
	shell.Env = []string{"PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "HOME=" + h.dir, "DEPLOY=" + here, "BINARY=" + h.binary}
	if out, err := shell.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out[max(len(out)-3000, 0):])
	}
}
