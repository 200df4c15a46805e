package image

import "testing"

func TestImageNameIsNormalizedAsContainerdExpects(t *testing.T) {
	for name, expected := range map[string]string{
		"detector:7": "docker.io/library/detector:7", "team/detector:7": "docker.io/team/detector:7", "index.docker.io/detector:7": "docker.io/library/detector:7",
		"localhost/detector:7": "localhost/detector:7", "registry:5000/detector:7": "registry:5000/detector:7", "ghcr.io/team/detector:7": "ghcr.io/team/detector:7",
	} {
		if actual := normalizeImageName(name); actual != expected {
			t.Errorf("normalizeImageName(%q) = %q, expected %q", name, actual, expected)
		}
	}
}
