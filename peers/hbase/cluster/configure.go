package cluster

import (
	_ "embed"
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

//go:embed settings.properties
var defaultSettings string

// The shares of a server's memory, in percent. The remainder covers the native
// memory of the two JVMs.
const (
	heapPercent         = 45
	blockCachePercent   = 35
	rpcBufferPercent    = 8
	dataNodeHeapPercent = 7
)

// writeConfiguration writes the site files and ZooKeeper's configuration.
func (c *Cluster) writeConfiguration() error {
	type property struct {
		Name  string `xml:"name"`
		Value string `xml:"value"`
	}
	var site struct {
		XMLName    xml.Name   `xml:"configuration"`
		Properties []property `xml:"property"`
	}
	// Of two properties with one name, Hadoop takes the later.
	for _, line := range append(strings.Split(defaultSettings, "\n"), c.options.Settings...) {
		if name, value, isSetting := strings.Cut(line, "="); isSetting && !strings.HasPrefix(name, "#") {
			site.Properties = append(site.Properties, property{name, value})
		}
	}
	siteXML, err := xml.MarshalIndent(site, "", " ")
	if err != nil {
		return err
	}
	// forceSync=no stands for a disk of ZooKeeper's own: a slow sync would expire short sessions.
	zooKeeperConfiguration := fmt.Appendf(nil, "tickTime=100\nforceSync=no\nmaxSessionTimeout=90000\nmaxClientCnxns=0\nadmin.enableServer=false\n"+
		"clientPortAddress=127.0.0.1\nclientPort=%d\ndataDir=%s\n", c.zooKeeperPort, c.getPath("zookeeper"))
	if err := os.MkdirAll(c.getPath("conf"), 0o755); err != nil {
		return err
	}
	// Each site file overrides only its own project's defaults, so all get every setting.
	for name, content := range map[string][]byte{"core-site.xml": siteXML, "hdfs-site.xml": siteXML, "hbase-site.xml": siteXML, "zoo.cfg": zooKeeperConfiguration} {
		if err := os.WriteFile(c.getPath("conf", name), content, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}

// newProcess describes a JVM. Its arguments are JVM flags, the main class and
// the arguments of that class.
func (c *Cluster) newProcess(name string, port int, arguments ...string) *process {
	directory := c.getPath(name)
	return &process{
		name: name, directory: directory,
		environment: []string{"CLASSPATH=" + c.getPath("conf") + ":" + c.options.ClassPath, "MALLOC_ARENA_MAX=4"},
		arguments: append([]string{
			fmt.Sprint("-XX:ActiveProcessorCount=", max(2, runtime.NumCPU()/c.options.ServerCount)),
			"-XX:+PerfDisableSharedMem",
			fmt.Sprint("-Dbench.directory=", directory),
			fmt.Sprint("-Dbench.port=", port),
			fmt.Sprint("-Dbench.zookeeper.port=", c.zooKeeperPort),
			fmt.Sprint("-Dbench.namenode.port=", c.nameNodePort),
			fmt.Sprint("-Dbench.server.count=", c.options.ServerCount),
			"-Dbench.cache.mib=0",
			"-Dbench.heartbeat.interval=1s",
		}, arguments...),
	}
}

// newServer describes a RegionServer and its DataNode.
func (c *Cluster) newServer(name string, port int) *server {
	getMiB := func(percent int) int { return c.options.MemoryMiB * percent / 100 }
	regionServerArguments := slices.Concat([]string{
		fmt.Sprintf("-Xms%dm", getMiB(heapPercent)),
		fmt.Sprintf("-Xmx%dm", getMiB(heapPercent)),
		fmt.Sprintf("-XX:MaxDirectMemorySize=%dm", getMiB(blockCachePercent+rpcBufferPercent)),
		fmt.Sprint("-Dbench.cache.mib=", getMiB(blockCachePercent)),
		"-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages", "-Xlog:gc",
		// With the default of one or two optimizing compiler threads, warming up takes minutes.
		"-XX:CICompilerCount=6", "-XX:-UseDynamicNumberOfCompilerThreads",
	}, c.options.CollectorFlags, c.options.ServerFlags, []string{"org.apache.hadoop.hbase.regionserver.HRegionServer", "start"})
	return &server{
		name: name, port: port,
		regionServer: c.newProcess(name+"/regionserver", port, regionServerArguments...),
		// Lease recovery starts at a heartbeat. Only the DataNode accepts a fraction of a second.
		dataNode: c.newProcess(name+"/datanode", 0, fmt.Sprintf("-Xmx%dm", getMiB(dataNodeHeapPercent)),
			"-Dbench.heartbeat.interval=100ms", "org.apache.hadoop.hdfs.server.datanode.DataNode"),
	}
}
