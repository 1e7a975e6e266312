package auth

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestTheCoordinatorsCertificateNamesItsAuthorityWhicheverReleaseMadeIt(t *testing.T) {
	dir := t.TempDir()
	if err := Generate(dir); err != nil {
		t.Fatal(err)
	}
	for _, release := range []string{"this", "an earlier"} {
		k, err := Load(dir, Coordinator)
		if err != nil {
			t.Fatal(err)
		} else if leaf := k.cert.Leaf; !bytes.Equal(leaf.AuthorityKeyId, k.ca.SubjectKeyId) || leaf.CheckSignatureFrom(k.ca) != nil {
			t.Errorf("that of %s release names %x", release, leaf.AuthorityKeyId)
		}
		k.ca.SubjectKeyId = nil
		der, _ := certify(nodeTemplate(Coordinator, k.ca.NotAfter), k.ca, k.cert.Leaf.PublicKey, k.caKey)
		if err := os.WriteFile(filepath.Join(dir, string(Coordinator), certFile), asPEM("CERTIFICATE", der), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
