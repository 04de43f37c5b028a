package syncutil

import "sync"

const maxIdleWorkerCount = 64

// WorkerGroup runs each task in a goroutine at once, as sync.WaitGroup.Go does, but reuses
// the goroutines. A new one copies its stack each time that doubles, which for a deep call
// costs more than a short task's own work. The zero value is ready for use.
type WorkerGroup struct {
	workers sync.WaitGroup
	mutex   sync.Mutex
	// idleWorkers is a stack, so that the next task gets the memory that was used last.
	idleWorkers []chan func()
	isClosed    bool
}

// StartTask never waits for another task.
func (g *WorkerGroup) StartTask(task func()) { g.acquireWorker() <- task }

func (g *WorkerGroup) acquireWorker() chan<- func() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if lastIndex := len(g.idleWorkers) - 1; lastIndex >= 0 {
		tasks := g.idleWorkers[lastIndex]
		g.idleWorkers = g.idleWorkers[:lastIndex]
		return tasks
	}
	tasks := make(chan func(), 1)
	g.workers.Go(func() {
		for task := range tasks {
			task()
			g.releaseWorker(tasks)
		}
	})
	return tasks
}

func (g *WorkerGroup) releaseWorker(tasks chan func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed || len(g.idleWorkers) == maxIdleWorkerCount {
		close(tasks)
	} else {
		g.idleWorkers = append(g.idleWorkers, tasks)
	}
}

// Wait waits for the tasks and ends the goroutines. None is reused afterwards.
func (g *WorkerGroup) Wait() {
	g.mutex.Lock()
	for _, tasks := range g.idleWorkers {
		close(tasks)
	}
	g.idleWorkers, g.isClosed = nil, true
	g.mutex.Unlock()
	g.workers.Wait()
}
