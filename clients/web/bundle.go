package web

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/evanw/esbuild/pkg/api"
)

// entries are the scripts that a browser is pointed at. Each is in the folder of whichever of its imports looks for a file beside itself.
var entries = []string{"src/index.js", "src/worker/main.js", "src/worklet.js", "page/call.js", "page/selftest.js"}

// apart are the imports that stay files of their own: the API, which an application may load too, and the address that an operator may edit.
var apart = []string{"src/index.js", "page/cluster.js"}

// Bundle puts into each entry all that it imports, so that a browser asks for five scripts and not seventy. The rest are taken out.
func (s Site) Bundle() error {
	bundles := Site{}
	for _, entry := range entries {
		built := api.Build(api.BuildOptions{
			EntryPoints: []string{entry}, Bundle: true, Format: api.FormatESModule, Charset: api.CharsetUTF8,
			MinifyWhitespace: true, MinifySyntax: true, MinifyIdentifiers: true, Plugins: []api.Plugin{{Name: "site", Setup: s.serveTo}},
		})
		var errs []error
		for _, e := range built.Errors {
			errs = append(errs, fmt.Errorf("bundling %s: %s", entry, e.Text))
		}
		if len(errs) > 0 {
			return errors.Join(errs...)
		}
		bundles[entry] = built.OutputFiles[0].Contents
	}
	maps.DeleteFunc(s, func(name string, _ []byte) bool { return path.Ext(name) == ".js" && !slices.Contains(apart, name) })
	maps.Copy(s, bundles)
	return nil
}

// serveTo has a build read its files from the site.
func (s Site) serveTo(build api.PluginBuild) {
	build.OnResolve(api.OnResolveOptions{Filter: "."}, func(a api.OnResolveArgs) (api.OnResolveResult, error) {
		name := path.Join(path.Dir(a.Importer), a.Path)
		if a.Kind != api.ResolveEntryPoint && slices.Contains(apart, name) {
			return api.OnResolveResult{Path: a.Path, External: true}, nil // only the files of page/ import them
		}
		return api.OnResolveResult{Path: name, Namespace: "site"}, nil
	})
	build.OnLoad(api.OnLoadOptions{Filter: ".", Namespace: "site"}, func(a api.OnLoadArgs) (api.OnLoadResult, error) {
		source, ok := s[a.Path]
		if !ok {
			return api.OnLoadResult{}, fmt.Errorf("there is no %s", a.Path)
		}
		return api.OnLoadResult{Contents: new(string(source))}, nil
	})
}
