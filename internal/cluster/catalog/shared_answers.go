package catalog

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/protocol/pb"
)

// maxSharedAnswerCount bounds the answers that a snapshot keeps. Nearly all callers ask for the same few.
const maxSharedAnswerCount = 16

// sharedAnswers holds what the many requests for one snapshot need. The type of a key tells
// the kind of its answer.
type sharedAnswers struct {
	mutex   sync.Mutex
	answers map[any]func() (any, error)
}

// computeOnce calls compute once for all callers with key, unless other keys have displaced it.
func computeOnce[Answer any](s *sharedAnswers, key any, compute func() (Answer, error)) (Answer, error) {
	s.mutex.Lock()
	getAnswer := s.answers[key]
	if getAnswer == nil {
		if s.answers == nil || len(s.answers) == maxSharedAnswerCount {
			s.answers = map[any]func() (any, error){}
		}
		getAnswer = sync.OnceValues(func() (any, error) { return compute() })
		s.answers[key] = getAnswer
	}
	s.mutex.Unlock()
	answer, err := getAnswer()
	return answer.(Answer), err
}

// EncodeDeltaSince returns the encoding of GetDeltaSince, which callers must not modify.
func (s *Snapshot) EncodeDeltaSince(sinceVersion int64) ([]byte, error) {
	return computeOnce(s.shared, sinceVersion, func() ([]byte, error) { return proto.Marshal(s.GetDeltaSince(sinceVersion)) })
}

// routeSubset is the routes newer than sinceVersion in some chunks of a table.
type routeSubset struct {
	tableID              uint64
	firstChunk, endChunk int
	sinceVersion         int64
}

func (s *Snapshot) packRoutes(subset routeSubset) []byte {
	pack := func() ([]byte, error) {
		return packLocations(s.routes[subset.tableID].iterateChunks(subset.firstChunk, subset.endChunk, subset.sinceVersion)), nil
	}
	if subset.endChunk-subset.firstChunk > 1 { // Many small tables would displace the costly answers.
		packed, _ := computeOnce(s.shared, subset, pack)
		return packed
	}
	packed, _ := pack()
	return packed
}

func (s *Snapshot) listReducedServers() []*pb.Server {
	type serversKey struct{}
	servers, _ := computeOnce(s.shared, serversKey{}, func() ([]*pb.Server, error) {
		servers := s.ListServers()
		for index, server := range servers {
			servers[index] = reduceServer(server)
		}
		return servers, nil
	})
	return servers
}

// listServersSince returns the servers that changed after version. It returns all
// servers instead if one may have left the cluster since.
func (s *Snapshot) listServersSince(version int64) (servers []*pb.Server, isDelta bool) {
	changed, removedIDs := s.listServerChanges(version)
	if version < s.baseVersion || len(removedIDs) > 0 {
		return s.listReducedServers(), false
	}
	for _, server := range changed {
		servers = append(servers, reduceServer(server))
	}
	return servers, true
}
