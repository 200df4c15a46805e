package fleet

// ConvertToUTC returns the UTC of a cluster time.
func (r *Records) ConvertToUTC(clusterTime Time) Time { return clusterTime.AddUnlessZero(r.UTCOffset) }

// ConvertFromUTC returns the cluster time of a UTC.
func (r *Records) ConvertFromUTC(utc Time) Time { return utc.AddUnlessZero(-r.UTCOffset) }
