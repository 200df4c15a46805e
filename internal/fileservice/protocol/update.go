package protocol

// OperationUpdate replaces a spacecraft's own executable or configuration (package update). Its body, if it has one, is that of a push.
const OperationUpdate Operation = 32

// Update is what the operator has signed for one spacecraft.
type Update struct {
	Manifest  string
	Signature [64]byte
}
