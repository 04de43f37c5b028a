package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-grid/regiondb/internal/testing/bench/driver"
	"github.com/kobalt-grid/regiondb/peers/hbase/client/pb"
)

const (
	// prefetchRowCount is hbase.client.locate.prefetch.limit.
	prefetchRowCount = 10
	// metaPriority sends a call to the handlers reserved for system tables.
	metaPriority = 200
)

// region is an immutable cache entry.
type region struct {
	specifier        *pb.RegionSpecifier
	startKey, endKey []byte
	address          string
	priority         uint32
}

func newSpecifier(regionName []byte) *pb.RegionSpecifier {
	const typeRegionName = 1
	return &pb.RegionSpecifier{Type: new(int32(typeRegionName)), Value: bytes.Clone(regionName)}
}

// position is a key or, with isBefore, the point just before it. The point
// before the empty key is the end of the table.
type position struct {
	key      []byte
	isBefore bool
}

// precedes reports whether the position lies before a region boundary.
func (p position) precedes(boundary []byte) bool {
	if p.isBefore {
		return len(p.key) > 0 && bytes.Compare(p.key, boundary) <= 0
	}
	return bytes.Compare(p.key, boundary) < 0
}

// findRegionIndex returns the index of the first region that ends after p.
func (c *client) findRegionIndex(p position) int {
	return sort.Search(len(c.regions), func(index int) bool {
		endKey := c.regions[index].endKey
		return len(endKey) == 0 || p.precedes(endKey)
	})
}

// findCachedRegion returns nil after a miss.
func (c *client) findCachedRegion(p position) *region {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := c.findRegionIndex(p); index < len(c.regions) && !p.precedes(c.regions[index].startKey) {
		return c.regions[index]
	}
	return nil
}

// cacheRegion replaces the entries that overlap the region.
func (c *client) cacheRegion(added *region) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	first, last := c.findRegionIndex(position{key: added.startKey}), position{key: added.endKey, isBefore: true}
	end := first
	for end < len(c.regions) && !last.precedes(c.regions[end].startKey) {
		end++
	}
	c.regions = slices.Replace(c.regions, first, end, added)
}

// invalidateLocation follows a redirect, keeps the location of an overloaded
// server, and otherwise evicts the entry.
func (c *client) invalidateLocation(stale *region, err error) {
	remote, _ := errors.AsType[remoteError](err)
	switch className := remote.GetClassName(); {
	case remote.GetMovedToPort() > 0:
		moved := *stale
		moved.address = joinHostPort(remote.GetMovedToHost(), int(remote.GetMovedToPort()))
		c.cacheRegion(&moved)
	case strings.HasSuffix(className, "RegionTooBusyException"), strings.HasSuffix(className, "CallQueueTooBigException"):
	default:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if index := slices.Index(c.regions, stale); index >= 0 {
			c.regions = slices.Delete(c.regions, index, index+1)
		}
	}
}

// locateRegion returns the region at p. A client's first lookup loads the whole
// table, as an application does with RegionLocator.getAllRegionLocations.
func (c *client) locateRegion(ctx context.Context, p position) (*region, error) {
	if cached := c.findCachedRegion(p); cached != nil {
		return cached, nil
	}
	select {
	case c.lookupSlot <- struct{}{}:
		defer func() { <-c.lookupSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if cached := c.findCachedRegion(p); cached != nil {
		return cached, nil
	}
	from, rowLimit := p, prefetchRowCount
	c.mutex.Lock()
	if len(c.regions) == 0 {
		from, rowLimit = position{isBefore: true}, math.MaxInt32
	}
	c.mutex.Unlock()
	if err := c.loadLocations(ctx, from, rowLimit); err != nil {
		c.metaAddress = ""
		return nil, fmt.Errorf("read hbase:meta: %w", err)
	}
	if cached := c.findCachedRegion(p); cached != nil {
		return cached, nil
	}
	return nil, fmt.Errorf("hbase:meta has no assigned region for key %q", p.key)
}

// loadLocations caches up to rowLimit regions, from the one at p downwards. A
// region's row in hbase:meta has the key "table,startKey,creationTime.hash.".
func (c *client) loadLocations(ctx context.Context, p position, rowLimit int) error {
	meta, err := c.locateMeta(ctx)
	if err != nil {
		return err
	}
	scan := driver.Scan{Start: []byte(c.table + ",,"), Reverse: true, Limit: rowLimit}
	switch {
	case !p.isBefore:
		scan.End = fmt.Appendf(nil, "%s,%s,99999999999999", c.table, p.key)
	case len(p.key) > 0:
		scan.End = fmt.Appendf(nil, "%s,%s,0", c.table, p.key)
	default:
		scan.End = []byte(c.table + "\x00,,")
	}
	columns := []*pb.Column{{Family: []byte("info"), Qualifiers: [][]byte{[]byte("regioninfo"), []byte("server")}}}
	var decodeErr error
	_, err = c.scanRegion(ctx, meta, &scan, columns, func(key []byte, cells []driver.Cell) {
		var info pb.RegionInfo
		decodeErr = errors.Join(decodeErr, proto.Unmarshal(bytes.TrimPrefix(cells[0].Value, []byte("PBUF")), &info))
		if len(cells) == 2 && len(cells[1].Value) > 0 && !info.GetOffline() && !info.GetSplit() {
			c.cacheRegion(&region{specifier: newSpecifier(key), startKey: info.StartKey, endKey: info.EndKey, address: string(cells[1].Value)})
		}
	})
	return errors.Join(err, decodeErr)
}

func (c *client) locateMeta(ctx context.Context) (*region, error) {
	if c.metaAddress == "" {
		response := &pb.GetMetaRegionLocationsResponse{}
		c.store.masterRequestCount.Add(1)
		lookup := call{method: "GetMetaRegionLocations", priority: metaPriority, request: &pb.GetMetaRegionLocationsRequest{}, response: response}
		if err := c.invokeCall(ctx, c.store.MasterAddress, &lookup); err != nil {
			return nil, err
		}
		if len(response.Locations) == 0 || response.Locations[0].Server == nil {
			return nil, errors.New("hbase:meta is not assigned")
		}
		server := response.Locations[0].Server
		c.metaAddress = joinHostPort(server.GetHost(), int(server.GetPort()))
	}
	return &region{specifier: newSpecifier([]byte("hbase:meta,,1")), address: c.metaAddress, priority: metaPriority}, nil
}
