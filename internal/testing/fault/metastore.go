package fault

import "context"

func (i *Injector) addLeader(_ context.Context, coordinator string) error {
	i.cluster.(MetastoreInterceptor).AddLeader(coordinator)
	return nil
}

func (i *Injector) failMetastoreCalls(context.Context, string) error {
	interceptor := i.cluster.(MetastoreInterceptor)
	interceptor.SetMetastoreFaulty(true)
	i.endFunctions = append(i.endFunctions, func() error {
		interceptor.SetMetastoreFaulty(false)
		return nil
	})
	return nil
}
