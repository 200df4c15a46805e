package test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markdownCode    = regexp.MustCompile("(?ms)^```.*?^```")
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.*)$`)
	markdownLink    = regexp.MustCompile(`\]\(([^):# ]*)(?:#([^) ]*))?\)`)
	nonAnchorRune   = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)
)

// readProse returns a Markdown file of the repository without its code blocks.
func readProse(t *testing.T, name string) string {
	return markdownCode.ReplaceAllString(string(readFile(t, path.Join("..", name))), "")
}

// listAnchors returns the anchors that GitHub derives from the headings of a Markdown file.
func listAnchors(t *testing.T, name string) (anchors []string) {
	for _, heading := range markdownHeading.FindAllStringSubmatch(readProse(t, name), -1) {
		anchors = append(anchors, strings.ReplaceAll(nonAnchorRune.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestMarkdownLinksAndAnchorsResolve(t *testing.T) {
	t.Parallel()
	repository, anchorsByName := os.DirFS(".."), map[string][]string{}
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md"} {
		names, err := fs.Glob(repository, pattern)
		requireSuccess(t, err)
		if len(names) == 0 {
			t.Errorf("no file matches %s", pattern)
		}
		for _, name := range names {
			for _, link := range markdownLink.FindAllStringSubmatch(readProse(t, name), -1) {
				target, anchor := name, link[2]
				if link[1] != "" {
					target = path.Join(path.Dir(name), link[1])
				}
				if _, err := fs.Stat(repository, target); err != nil {
					t.Errorf("%s links to %s, which does not exist", name, target)
					continue
				}
				if anchor != "" && anchorsByName[target] == nil {
					anchorsByName[target] = listAnchors(t, target)
				}
				if anchor != "" && !slices.Contains(anchorsByName[target], anchor) {
					t.Errorf("%s links to %s, which has no heading for #%s", name, target, anchor)
				}
			}
		}
	}
}
