package httpapi

import (
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

type description struct {
	Paths map[string]map[string]struct {
		Role       string `json:"x-role"`
		Parameters []struct{ Name, In string }
	}
	Components struct {
		Schemas map[string]struct {
			Properties map[string]struct{ Enum []api.ErrorCode }
		}
	}
}

func parseDescription(t *testing.T) (parsed description) {
	if err := json.Unmarshal([]byte(api.OpenAPI), &parsed); err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestOpenAPIMatchesEndpoints(t *testing.T) {
	roles := map[call.Access]string{
		call.AccessPublic: "none", call.AccessDiagnostic: "engineer", call.AccessGranted: "engineer", call.AccessEngineer: "engineer", call.AccessAdministrator: "administrator", call.AccessOperator: "operator",
		call.AccessRecovery: "operator", call.AccessOverride: "operator",
	}
	served, described := map[string][]string{}, map[string][]string{}
	for _, operation := range endpoints {
		served[operation.method+" "+operation.path] = strings.Fields(roles[operation.access] + " " + operation.parameters)
	}
	for path, operations := range parseDescription(t).Paths {
		for method, operation := range operations {
			terms := []string{operation.Role}
			for _, parameter := range operation.Parameters {
				if parameter.In == "query" {
					terms = append(terms, parameter.Name)
				}
			}
			described[strings.ToUpper(method)+" "+path] = terms
		}
	}
	if difference := cmp.Diff(served, described); difference != "" {
		t.Errorf("roles and query parameters (-served +described):\n%s", difference)
	}
}

func TestOpenAPIMatchesTypes(t *testing.T) {
	declared, described := map[string][]string{}, map[string][]string{}
	for _, name := range []string{"blobs", "cluster", "errors", "files", "fleet", "grants", "identity", "monitoring", "path", "plan", "pulls", "recorders", "rollouts", "runs", "status", "streams", "updates"} {
		file, err := parser.ParseFile(token.NewFileSet(), "../../api/"+name+".go", nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		var typeName string
		for node := range ast.Preorder(file) {
			if spec, isType := node.(*ast.TypeSpec); isType {
				typeName = spec.Name.Name
			}
			if field, isField := node.(*ast.Field); isField && field.Tag != nil {
				property, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("json"), ",")
				declared[typeName] = append(declared[typeName], property)
				slices.Sort(declared[typeName])
			}
		}
	}
	schemas := parseDescription(t).Components.Schemas
	for name, schema := range schemas {
		described[name] = slices.Sorted(maps.Keys(schema.Properties))
	}
	if difference := cmp.Diff(declared, described); difference != "" {
		t.Errorf("properties (-declared +described):\n%s", difference)
	}
	for _, match := range regexp.MustCompile(`#/components/schemas/(\w+)`).FindAllStringSubmatch(api.OpenAPI, -1) {
		if described[match[1]] == nil {
			t.Errorf("reference %s has no schema", match[0])
		}
	}
	codes := slices.Sorted(slices.Values(schemas["Error"].Properties["code"].Enum))
	if difference := cmp.Diff(slices.Sorted(maps.Keys(call.StatusByCode)), codes); difference != "" {
		t.Errorf("error codes (-served +described):\n%s", difference)
	}
}
