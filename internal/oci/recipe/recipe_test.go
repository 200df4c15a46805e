package recipe

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	fastgzip "github.com/klauspost/compress/gzip"
	"pgregory.net/rapid"

	"github.com/kovarra-orbital/passvpn/internal/oci/ocitest"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func newSection(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

type gzipWriter interface {
	io.WriteCloser
	Flush() error
}

// compressParts flushes between the parts. It writes to memory, which cannot fail.
func compressParts(isStandard bool, level int, parts ...[]byte) []byte {
	var file bytes.Buffer
	var writer gzipWriter
	if writer, _ = fastgzip.NewWriterLevel(&file, level); isStandard {
		writer, _ = gzip.NewWriterLevel(&file, level)
	}
	for index, part := range parts {
		if _, _ = writer.Write(part); index < len(parts)-1 {
			_ = writer.Flush()
		}
	}
	_ = writer.Close()
	return file.Bytes()
}

func generateContent(seed uint64, byteCount int) []byte {
	random := make([]byte, byteCount/4)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(random)
	return slices.Concat(ocitest.GenerateText(seed, byteCount/2), random, make([]byte, byteCount/4))
}

func requireRestored(t rapid.TB, file, content, recipe []byte) {
	var restored bytes.Buffer
	if err := Apply(&restored, newSection(content), bytes.NewReader(recipe)); err != nil || !bytes.Equal(restored.Bytes(), file) {
		t.Fatalf("%d bytes were restored, expected the file's %d: %v", restored.Len(), len(file), err)
	}
}

func TestAnyPredictorRestoresAnyCompressorsFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var parts [][]byte
		for seed, byteCount := range rapid.SliceOfN(rapid.IntRange(0, 200_000), 0, 3).Draw(t, "byte_counts") {
			parts = append(parts, generateContent(uint64(seed), byteCount))
		}
		file, content := compressParts(rapid.Bool().Draw(t, "is_standard"), rapid.IntRange(-2, 9).Draw(t, "level"), parts...), slices.Concat(parts...)
		recipe, err := encodeFile(rapid.IntRange(0, len(predictors)-1).Draw(t, "predictor"), newSection(file), newSection(content), len(file)*8, maxRecipeBytes)
		if err != nil {
			t.Fatal(err)
		}
		requireRestored(t, file, content, recipe)
	})
}

func TestKnownCompressorsHaveShortRecipes(t *testing.T) {
	content := generateContent(1, 3<<20)
	for _, level := range []int{gzip.BestSpeed, gzip.DefaultCompression, gzip.BestCompression} {
		file := compressParts(true, level, content)
		if recipe, err := Build(newSection(file), newSection(content)); err != nil || len(recipe) > len(file)/1000 {
			t.Errorf("level %d has a recipe of %d bytes for %d: %v", level, len(recipe), len(file), err)
		}
	}
}

func TestFileOfTheGzipProgramIsRestored(t *testing.T) {
	content, command := generateContent(1, 1<<20), exec.CommandContext(t.Context(), "gzip")
	command.Stdin = bytes.NewReader(content)
	file, err := command.Output()
	if err != nil {
		skiptest.SkipOutsideCI(t, "%v", err)
	}
	recipe, err := Build(newSection(file), newSection(content))
	if err != nil {
		t.Fatal(err)
	}
	requireRestored(t, file, content, recipe)
}

func TestUnsuitableFilesHaveNoRecipe(t *testing.T) {
	content := ocitest.GenerateText(1, 100_000)
	file := compressParts(true, gzip.DefaultCompression, content)
	for name, unsuitable := range map[string][]byte{
		"two members": slices.Concat(compressParts(true, 6, content[:50_000]), compressParts(true, 6, content[50_000:])),
		"padded":      slices.Concat(file, []byte{0}), "truncated": file[:len(file)/2], "not gzip": content, "empty": nil,
		"many blocks": compressParts(true, 6, slices.Collect(slices.Chunk(content, 5))...),
	} {
		if _, err := Build(newSection(unsuitable), newSection(content)); !errors.Is(err, ErrUnsuitable) {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func FuzzBuild(f *testing.F) {
	content := ocitest.GenerateText(1, 2000)
	for _, level := range []int{-2, 0, 1, 6} {
		f.Add(compressParts(true, level, content))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if recipe, err := Build(newSection(file), newSection(content)); err == nil {
			requireRestored(t, file, content, recipe)
		}
	})
}

func FuzzApply(f *testing.F) {
	content := ocitest.GenerateText(1, 2000)
	for index := range predictors {
		recipe, _ := encodeFile(index, newSection(compressParts(false, 7, content[:10], content[10:])), newSection(content), len(content), maxRecipeBytes)
		f.Add(recipe)
	}
	f.Fuzz(func(t *testing.T, recipe []byte) {
		if err := Apply(io.Discard, newSection(content), bytes.NewReader(recipe)); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatal(err)
		}
	})
}
