// Package dashboard serves the web dashboard: static ES modules that read the
// HTTP API with the user's token. The files hold no data, so what a user sees
// is decided by the API alone. The handlers are safe for concurrent use.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows no other origin and no inline code. With trusted
// types and no policy for them, the browser refuses to parse any string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// RegisterAssets serves the page at / and its files below /assets/.
func RegisterAssets(mux *http.ServeMux) {
	serveAsset := func(writer http.ResponseWriter, request *http.Request, name string) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		http.ServeFileFS(writer, request, assets, "assets/"+name)
	}
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		serveAsset(writer, request, "index.html")
	})
	mux.HandleFunc("GET /assets/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveAsset(writer, request, request.PathValue("name"))
	})
}
