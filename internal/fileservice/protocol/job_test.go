package protocol

import "testing"

func TestUpdateHasDigestOnlyWithExecutable(t *testing.T) {
	request := Request{Operation: OperationUpdate}
	if job := request.DescribeJob(nil, 0); job.SHA256 != "" {
		t.Errorf("an update of the configuration has sha256 %q, expected none", job.SHA256)
	}
	request.Digest[0] = 1
	if job := request.DescribeJob(nil, 0); job.SHA256 != request.Digest.String() {
		t.Errorf("an update of the executable has sha256 %q, expected %s", job.SHA256, request.Digest)
	}
}
