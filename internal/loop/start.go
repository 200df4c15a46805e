package loop

import "context"

// Start is Await that returns before the operation has finished, so that one goroutine can start several in order. wait must be called once.
func Start[T any](ctx context.Context, target Loop, start func(done func(T, error)) (cancel func())) (wait func() (T, error)) {
	var (
		result T
		err    error
		cancel func()
	)
	finished := make(chan struct{})
	target.Post(func() {
		cancel = start(func(value T, failure error) {
			result, err = value, failure
			close(finished)
		})
	})
	return func() (T, error) {
		select {
		case <-finished:
			return result, err
		case <-ctx.Done():
			target.Post(func() {
				if cancel != nil {
					cancel()
				}
			})
			return *new(T), ctx.Err()
		}
	}
}
