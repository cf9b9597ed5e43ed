package io.stillframe.cli;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.meta.Admin;
import io.stillframe.net.Addresses;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.UnsettledPeriod;
import io.stillframe.runtime.Futures;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that talks to a cluster. */
abstract class ClusterAction extends Action {
    @Option(
            names = "--addr",
            split = Arguments.LIST,
            splitSynopsisLabel = ",",
            converter = Arguments.Name.class,
            paramLabel = "HOST:PORT",
            defaultValue = "${env:STILLFRAME_ADDR}",
            description = "Some of the cluster's nodes; one that answers is enough. Default: STILLFRAME_ADDR.")
    @Nullable
    List<String> addresses;

    @Option(
            names = "--certs",
            paramLabel = "DIR",
            defaultValue = "${env:STILLFRAME_CERTS}",
            description = "Connect over TLS with the certificates in DIR. Default: STILLFRAME_CERTS.")
    @Nullable
    Path certs;

    private @Nullable Remote cluster;

    final Remote cluster() {
        if (cluster == null) {
            cluster = new Remote(checkedAddresses(), certs);
        }
        return cluster;
    }

    /** A moment of this cluster's history. */
    final long timestampOf(@Nullable Moment moment) {
        return timestampOf(moment, _ -> unsettled(new Admin.ListUnsettled()));
    }

    /** A moment of a collection that this cluster is to restore. */
    final long timestampIn(String uri, @Nullable String keyFile, @Nullable String clusterId, @Nullable Moment moment) {
        return timestampOf(
                moment,
                timestamp -> unsettled(new RecoveryCalls.ListSavedUnsettled(uri, keyFile, clusterId, timestamp)));
    }

    /** An age counts back from the cluster's clock, not from this machine's. So that clock must be right now. */
    private long timestampOf(@Nullable Moment moment, LongFunction<List<UnsettledPeriod>> unsettled) {
        if (moment == null) {
            return JobCalls.NEWEST;
        }
        return moment.timestamp(() -> settledNow(moment), unsettled);
    }

    /** The periods are asked for second, since the time may be given only by a timeline that opens one. */
    private long settledNow(Moment age) {
        long now = cluster().call(new Now()).timestamp();
        for (UnsettledPeriod period : unsettled(new Admin.ListUnsettled())) {
            if (period.isOpen() || period.contains(now)) {
                throw Moment.refusal(period, age.timestamp(() -> now));
            }
        }
        return now;
    }

    private List<UnsettledPeriod> unsettled(Call<Admin.Unsettled> call) {
        try {
            return cluster().callBriefly(call).periods();
        } catch (StillframeException e) {
            throw new Failure("cannot find out whether cluster time showed the time of day then: "
                    + Futures.messageOf(e) + ". Try again, or give --as-of a timestamp.");
        }
    }

    @Override
    final void cleanUp() {
        if (cluster != null) {
            cluster.close();
        }
    }

    private List<String> checkedAddresses() {
        if (addresses == null || addresses.isEmpty()) {
            throw badUsage("no cluster is named. Pass --addr HOST:PORT, or set STILLFRAME_ADDR.");
        }
        try {
            addresses.forEach(Addresses::parse);
        } catch (StillframeException e) {
            throw badUsage(e.getMessage());
        }
        return addresses;
    }
}
