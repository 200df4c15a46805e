package protocol

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

var compactTypes = []reflect.Type{reflect.TypeFor[AppendBatch](), reflect.TypeFor[AppendReplies](), reflect.TypeFor[AppendReply](), reflect.TypeFor[WatchRequest](), reflect.TypeFor[StreamReply]()}

// fillValue sets every transmitted field, so that a new one fails the test until it is encoded.
func fillValue(value reflect.Value, random *rand.Rand) {
	switch kind := value.Kind(); {
	case !value.CanSet():
	case value.CanUint():
		value.SetUint(random.Uint64())
	case value.CanInt():
		value.SetInt(random.Int64())
	case kind == reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case kind == reflect.String:
		value.SetString("text")
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0), random)
	case kind == reflect.Pointer && random.IntN(4) > 0:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), random)
	case kind == reflect.Struct:
		for index := range value.NumField() {
			if value.Type().Field(index).Tag.Get("cbor") != "-" {
				fillValue(value.Field(index), random)
			}
		}
	}
}

func TestCompactMessagesKeepEveryField(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 300 {
		expected, actual := reflect.New(compactTypes[index%len(compactTypes)]), reflect.New(compactTypes[index%len(compactTypes)])
		fillValue(expected.Elem(), random)
		reader := wire.NewUnversionedReader(expected.Interface().(rpc.Compact).AppendFields(nil))
		actual.Interface().(rpc.Compact).ReadFields(&reader)
		if rest, err := reader.GetRemainder(); err != nil || len(rest) > 0 || !reflect.DeepEqual(actual.Interface(), expected.Interface()) {
			t.Fatalf("decoded %+v with error %v and %d bytes left, expected %+v", actual, err, len(rest), expected)
		}
	}
}

func FuzzCompactMessages(f *testing.F) {
	f.Add((&StreamReply{Status: &shard.Status{Refusal: &shard.RefusalError{}}}).AppendFields(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, compactType := range compactTypes {
			first, second := reflect.New(compactType).Interface().(rpc.Compact), reflect.New(compactType).Interface().(rpc.Compact)
			reader := wire.NewUnversionedReader(encoded)
			if first.ReadFields(&reader); reader.HasFailed() {
				continue
			}
			reader = wire.NewUnversionedReader(first.AppendFields(nil))
			if second.ReadFields(&reader); !reflect.DeepEqual(first, second) {
				t.Fatalf("%+v was decoded again as %+v", first, second)
			}
		}
	})
}
