package syncutil

import (
	"context"
	"time"
)

// CallHedged returns the result of primary, unless that takes longer than delay and
// hedge then succeeds first. Both must return soon after their context ends.
func CallHedged[Result any](ctx context.Context, delay time.Duration, primary, hedge func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	var hedgeResult Result
	hedgeErr := make(chan error, 1)
	timer := time.AfterFunc(delay, func() {
		var err error
		hedgeResult, err = hedge(ctx)
		if err == nil {
			cancel()
		}
		hedgeErr <- err
	})
	result, err := primary(ctx)
	cancel()
	if isPrevented := timer.Stop(); isPrevented {
		return result, err
	}
	if secondErr := <-hedgeErr; secondErr == nil {
		return hedgeResult, nil
	}
	return result, err
}
