package test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

// layers lists the packages from the top layer down. An entry includes its subpackages.
var layers = [][]string{
	{"cmd", "client", "cli", "connect", "filetransfer", "agent", "demo", "bench", "sim", "examples", "guest"},
	{"deploy"},
	{"gateway", "station", "recorder", "spacecraft", "node", "backhaul", "httpapi", "dashboard"},
	{"edge", "shard", "history", "fileservice", "blob", "oci", "oidc", "job", "update", "delta"},
	{"custody", "admission", "link", "hop", "segment", "segmentcache", "route", "forwarder", "control", "grant", "plan", "planfile", "orbit"},
	{"replication", "rpc", "wal", "credit", "overload", "tunnel", "tcp", "radio", "transport", "clock"},
	{"fleet", "wire", "pki", "vfs", "loop", "sleep", "rawio", "congestion", "connlimit", "bytepool", "prefetch", "idmap"},
	{"api"},
}

// deterministicPackages take time, disk, network and randomness as parameters.
var deterministicPackages = []string{"custody", "admission", "link", "hop", "segmentcache", "route", "forwarder", "control", "grant", "plan", "replication", "rpc", "wal", "clock", "credit", "overload", "congestion", "transport/udpsession"}

var (
	ioImports        = []string{"os", "os/exec", "net", "net/http", "crypto/rand", "golang.org/x/sys/unix"}
	ambientFunctions = []string{
		"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.NewTimer", "time.NewTicker",
		"rand.N", "rand.IntN", "rand.Int64N", "rand.Uint32", "rand.Uint64", "rand.Float64", "rand.Shuffle", "rand.Perm",
	}
)

func getComponent(packagePath string) string {
	component, _, _ := strings.Cut(strings.TrimPrefix(packagePath, "internal/"), "/")
	return component
}

func findLayerIndex(packagePath string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, getComponent(packagePath)) })
}

// isTestCode includes packages of test fixtures, such as shardtest.
func isTestCode(name string) bool {
	return strings.HasSuffix(name, "_test.go") || strings.HasSuffix(path.Dir(name), "test")
}

func visitSourceFiles(t *testing.T, visit func(name string, file *ast.File)) {
	requireSuccess(t, fs.WalkDir(os.DirFS(".."), ".", func(name string, _ fs.DirEntry, err error) error {
		if path.Base(name) == "node_modules" || name == "vendor" || name == "bin" {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".go" || isTestCode(name) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join("..", name), nil, parser.SkipObjectResolution)
		if err == nil {
			visit(name, file)
		}
		return err
	}))
}

func TestPackagesImportOnlyTheirLayerOrBelow(t *testing.T) {
	visitSourceFiles(t, func(name string, file *ast.File) {
		if findLayerIndex(name) < 0 {
			t.Errorf("%s is in no layer: add %q to layers", name, getComponent(name))
		}
		for _, spec := range file.Imports {
			imported, isOwn := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/kovarra-orbital/passvpn/")
			if isOwn && findLayerIndex(imported) < findLayerIndex(name) {
				t.Errorf("%s imports %s, which is in a higher layer", name, imported)
			}
		}
	})
}

// isForbiddenName allows only the error numbers of package syscall.
func isForbiddenName(name string) bool {
	member, isSyscall := strings.CutPrefix(name, "syscall.")
	isErrorNumber := member[0] == 'E' && member == strings.ToUpper(member)
	return slices.Contains(ambientFunctions, name) || isSyscall && !isErrorNumber
}

func TestStateMachinesHaveNoIO(t *testing.T) {
	visitSourceFiles(t, func(name string, file *ast.File) {
		if !slices.ContainsFunc(deterministicPackages, func(listed string) bool { return strings.HasPrefix(name, "internal/"+listed+"/") }) {
			return
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.ImportSpec:
				if slices.Contains(ioImports, strings.Trim(node.Path.Value, `"`)) {
					t.Errorf("%s imports %s", name, node.Path.Value)
				}
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if qualifier, ok := node.X.(*ast.Ident); ok && isForbiddenName(qualifier.Name+"."+node.Sel.Name) {
					t.Errorf("%s uses %s.%s", name, qualifier.Name, node.Sel.Name)
				}
			}
			return true
		})
	})
}
