package fleetapi

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
)

func SetBucket(r *call.Request) (any, error) {
	var body api.Bucket
	present, err := r.ResolveCustomer(r.Incoming.PathValue("name"))
	if err := cmp.Or(err, r.DecodeBody(&body, call.MaxBodyBytes)); err != nil {
		return nil, err
	}
	sealed := r.Files.SealBucket(fleet.Bucket(body))
	if err := r.Files.CheckBucket(r.Context, sealed); err != nil {
		return nil, call.NewError(api.CodeInvalidRequest, "%.2000s", err)
	}
	if err := r.Files.CheckBucketChange(r.Context, r.Registry, present, sealed); err != nil {
		return nil, call.NewError(api.CodeConflict, "%.4000s", err)
	}
	return updateCustomer(r, func(customer *fleet.Customer) { customer.Bucket = sealed })
}

func RemoveBucket(r *call.Request) (any, error) {
	return updateCustomer(r, func(customer *fleet.Customer) { customer.Bucket = fleet.Bucket{} })
}
