package io.stillframe.peers;

import io.stillframe.net.Addresses;
import java.nio.file.Path;
import java.util.List;
import org.apache.ignite.cache.CacheAtomicityMode;
import org.apache.ignite.cache.CacheWriteSynchronizationMode;
import org.apache.ignite.cache.affinity.rendezvous.RendezvousAffinityFunction;
import org.apache.ignite.configuration.CacheConfiguration;
import org.apache.ignite.configuration.DataStorageConfiguration;
import org.apache.ignite.configuration.IgniteConfiguration;
import org.apache.ignite.configuration.WALMode;
import org.apache.ignite.logger.slf4j.Slf4jLogger;
import org.apache.ignite.spi.communication.tcp.TcpCommunicationSpi;
import org.apache.ignite.spi.discovery.tcp.TcpDiscoverySpi;
import org.apache.ignite.spi.discovery.tcp.ipfinder.vm.TcpDiscoveryVmIpFinder;

/** Ignite on loopback only, with fixed addresses in place of multicast, and as durable as Stillframe. */
final class IgniteSettings {
    static final String CACHE = "accounts";
    static final String BALANCES = "balances";

    private static final int PORTS_PER_MEMBER = 10;
    private static final int PARTITIONS = 128;
    private static final int WAL_SEGMENT_BYTES = 128 << 20;
    private static final long REGION_BYTES = 3L << 30;

    /** A stripe waits for each fsync, so more stripes than cores make larger group commits. */
    private static final int STRIPES = 32;

    private IgniteSettings() {}

    static IgniteConfiguration server(List<String> addresses, int member, Path directory) {
        DataStorageConfiguration storage = new DataStorageConfiguration()
                .setWalMode(WALMode.FSYNC)
                .setWalSegmentSize(WAL_SEGMENT_BYTES)
                .setWriteThrottlingEnabled(true);
        storage.getDefaultDataRegionConfiguration().setPersistenceEnabled(true).setMaxSize(REGION_BYTES);
        return common(addresses, portOf(addresses.get(member)), directory)
                .setConsistentId("member" + member)
                .setStripedPoolSize(STRIPES)
                .setDataStorageConfiguration(storage);
    }

    /** A thick client, which is faster than the thin one. */
    static IgniteConfiguration client(List<String> addresses) {
        return common(addresses, portOf(addresses.getLast()) + PORTS_PER_MEMBER, Path.of("client"))
                .setClientMode(true)
                .setAsyncContinuationExecutor(Runnable::run);
    }

    static CacheConfiguration<String, Object> cache(String name, CacheAtomicityMode mode) {
        return new CacheConfiguration<String, Object>(name)
                .setAtomicityMode(mode)
                .setBackups(2)
                .setWriteSynchronizationMode(CacheWriteSynchronizationMode.FULL_SYNC)
                .setReadFromBackup(false)
                .setMaxConcurrentAsyncOperations(0)
                .setAffinity(new RendezvousAffinityFunction(false, PARTITIONS));
    }

    private static IgniteConfiguration common(List<String> addresses, int port, Path directory) {
        TcpDiscoverySpi discovery = new TcpDiscoverySpi()
                .setIpFinder(new TcpDiscoveryVmIpFinder().setAddresses(addresses))
                .setLocalPort(port)
                .setLocalPortRange(0);
        TcpCommunicationSpi communication = new TcpCommunicationSpi();
        communication.setLocalPort(port + 1);
        communication.setLocalPortRange(0);
        return new IgniteConfiguration()
                .setLocalHost("127.0.0.1")
                .setDiscoverySpi(discovery)
                .setCommunicationSpi(communication)
                .setConnectorConfiguration(null)
                .setClientConnectorConfiguration(null)
                .setTimeServerPortBase(port + 2)
                .setWorkDirectory(directory.toAbsolutePath().toString())
                .setGridLogger(new Slf4jLogger())
                .setMetricsLogFrequency(0);
    }

    private static int portOf(String address) {
        return Addresses.parse(address).getPort();
    }
}
