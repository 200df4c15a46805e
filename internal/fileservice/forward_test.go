package fileservice

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestFailureOfAnyRequestOfTheForwarderLosesNoFile(t *testing.T) {
	small, first, second := generateFile("small", 100), generateFile("first", 4*protocol.MaxSmallFileBytes), generateFile("second", 4*protocol.MaxSmallFileBytes)
	large := generateFile("large", testPartBytes+100)
	for name, test := range map[string]struct {
		files   []testFile
		streams [][]byte
	}{
		"batch": {[]testFile{first, small, second}, [][]byte{encodeBatch(first, small, second)}},
		"file":  {[]testFile{first}, [][]byte{encodeStream(first.Receipt, first.content)}},
		"parts": {[]testFile{large}, large.encodeParts()},
	} {
		for selected := faultEarlyError; selected < faultCount; selected++ {
			t.Run(fmt.Sprint(name, " with fault ", selected), func(t *testing.T) {
				t.Parallel()
				// The fault affects the request at failedIndex, and each later one with its method.
				for failedIndex, failedMethod := 0, "none"; failedMethod != "" && !t.Failed(); failedIndex++ {
					f, index := newExportFixture(t), 0
					failedMethod = ""
					f.setFaults(func(request *http.Request) fault {
						if request == nil {
							return faultNone
						}
						if index++; index == failedIndex+1 {
							failedMethod = request.Method
						}
						if request.Method != failedMethod {
							return faultNone
						}
						return selected
					})
					for _, content := range test.streams {
						f.addStream(content, fleet.InboxPort{}, true)
					}
					f.exportAll()
					f.requireFiles(test.files...)
				}
			})
		}
	}
}
