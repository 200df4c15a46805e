package session

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
)

type SendOptions struct {
	Request    api.OpenStreamRequest
	Lifetime   DurationValue
	IsWaiting  bool
	OutputPath string
	IsRepeat   bool
}

func (o *SendOptions) AddQueueFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Var((*PriorityValue)(&o.Request.Priority), "priority", "expedited, normal or bulk (default: the port rule, else normal)")
	flags.Var(&o.Lifetime, "lifetime", "how long a saved byte may wait (default: the port rule, else 72h)")
	flags.BoolVar(&o.Request.IsUnstaged, "no-staging", false, NoStagingUsage)
}

func (o *SendOptions) AddStreamFlags(command *cobra.Command) {
	o.AddQueueFlags(command)
	command.Flags().StringVar(&o.Request.Label, "label", "", "`TEXT` to find the stream by, such as a job ID")
}

const (
	ProgressInterval = time.Second
	NoStagingUsage   = "send nothing to a station before its pass, so that a cancellation in a gap is final at once"
)
