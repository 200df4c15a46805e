package streamcmd

import "os"

var (
	QuoteProxyArgument = quoteProxyArgument
	WriteOutput        = writeOutput
)

// GetOutputFile returns the file below a writer from writeOutput.
func GetOutputFile(output any) *os.File { return output.(*outputFile).file }
