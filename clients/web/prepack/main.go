// Prepack writes the endpoint's module into src/, for `npm pack`.
package main

import (
	"context"
	"log"
	"os"

	"github.com/harborline/harborline/clients/web"
)

func main() {
	site, err := web.Build(context.Background())
	if err == nil {
		err = os.WriteFile(web.Module, site[web.Module], 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}
