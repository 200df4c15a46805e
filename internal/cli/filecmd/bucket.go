package filecmd

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

type bucketOptions struct{ endpoint, region string }

func (o *bucketOptions) addBucketFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.endpoint, "endpoint", "", "`URL` of the S3-compatible server (default $AWS_ENDPOINT_URL)")
	command.Flags().StringVar(&o.region, "region", "", "the bucket's `REGION` (default $AWS_REGION)")
}

// readBucketConfig takes the credentials from the environment, which other users of the machine cannot read.
func (o *bucketOptions) readBucketConfig(location string) (fleet.Bucket, error) {
	config := fleet.Bucket{
		URL: location, Endpoint: cmp.Or(o.endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")),
		Region:      cmp.Or(o.region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
	}
	switch {
	case !strings.HasPrefix(location, "s3://"):
		return config, session.NewUsageError("the URL is %q, expected s3://BUCKET or s3://BUCKET/PREFIX", location)
	case config.Endpoint == "":
		return config, session.NewUsageError("%s needs --endpoint URL or AWS_ENDPOINT_URL", location)
	case config.AccessKeyID == "" || config.SecretAccessKey == "":
		return config, session.NewUsageError("%s needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", location)
	}
	return config, nil
}

func NewBucketCommand() *cobra.Command {
	var options bucketOptions
	set := session.NewReportCommand("set CUSTOMER s3://BUCKET/PREFIX", "Have the gateways move a customer's outbox files to a bucket", func(s *session.Session) error {
		config, err := options.readBucketConfig(s.Arguments[1])
		if err != nil {
			return err
		}
		customer, err := s.Client.SetBucket(s.Context, s.Arguments[0], api.Bucket(config))
		return printBucket(s, customer, err)
	})
	set.Example = "  AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... passvpn bucket set demo s3://imagery/raw --endpoint https://s3.example.com"
	options.addBucketFlags(set)
	show := session.NewReportCommand("show CUSTOMER", "Show a customer's bucket", func(s *session.Session) error {
		registry, err := s.Client.GetFleet(s.Context)
		index := slices.IndexFunc(registry.Customers, func(customer api.Customer) bool { return customer.Name == s.Arguments[0] })
		if index < 0 {
			return cmp.Or(err, fmt.Errorf("customer %q not found", s.Arguments[0]))
		}
		return printBucket(s, registry.Customers[index], err)
	})
	remove := session.NewReportCommand("remove CUSTOMER", "Leave further outbox files in the inbox", func(s *session.Session) error {
		customer, err := s.Client.RemoveBucket(s.Context, s.Arguments[0])
		return printBucket(s, customer, err)
	})
	return session.NewParentCommand("bucket", "Send outbox files to S3-compatible storage", set, show, remove)
}

func printBucket(s *session.Session, customer api.Customer, err error) error {
	if err != nil {
		return err
	}
	return s.PrintResult(customer, func(output *session.Table) {
		output.AddRow("CUSTOMER", "BUCKET", "ENDPOINT", "REGION", "ACCESS KEY")
		output.AddRow(customer.Name, customer.Bucket.URL, customer.Bucket.Endpoint, customer.Bucket.Region, customer.Bucket.AccessKeyID)
	})
}
