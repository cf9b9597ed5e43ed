package io.stillframe.range.compare;

import io.stillframe.raft.Leadership;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.apply.Flusher;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.reshape.LeaseShedder;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.Trust;
import io.stillframe.runtime.Invariants;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes replicas out of service, durably. One that differs then counts as stalled by damage, and is mended as such. */
public final class Quarantine {
    private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

    private final ReplicaServices services;
    private final StoreWriter writer;
    private final Flusher flusher;
    private final DamageWatch damage;
    private final LeaseShedder leaseShedder;

    /** Each is here once for every change of its trust that is not on disk yet. */
    private final List<Replica> unsaved = new ArrayList<>();

    public Quarantine(
            ReplicaServices services,
            StoreWriter writer,
            Flusher flusher,
            DamageWatch damage,
            LeaseShedder leaseShedder) {
        this.services = services;
        this.writer = writer;
        this.flusher = flusher;
        this.damage = damage;
        this.leaseShedder = leaseShedder;
    }

    void set(Replica replica, Trust trust) {
        if (replica.trust() == trust) {
            return;
        }
        replica.setTrust(trust);
        switch (trust) {
            case TRUSTED ->
                LOG.info(
                        "Range {} serves again here, since a majority has its hash or an operator chose it",
                        replica.id);
            case DISPUTED ->
                LOG.warn("The replicas of range {} differ. It serves nothing until a majority agrees", replica.id);
            case DIFFERS -> report(replica);
            case OVERTAKEN -> throw Invariants.broken("only a repair overtakes a replica");
        }
        RangeState state = replica.state();
        unsaved.add(replica);
        services.scheduler().retrySoon(() -> enforce(replica, state));
    }

    boolean isSaved(Replica replica) {
        return !unsaved.contains(replica);
    }

    void report(Replica replica) {
        LOG.error(
                "Range {} differs here from most of its replicas. It serves nothing until it has been copied again",
                replica.id);
        damage.noteDifference(replica.descriptor());
    }

    private void enforce(Replica replica, RangeState state) {
        if (replica.isGone() || replica.state() != state) {
            unsaved.remove(replica);
            return;
        }
        Trust trust = replica.trust();
        if (replica.isHeld() || (trust == Trust.DIFFERS && replica.isApplying())) {
            services.scheduler().retrySoon(() -> enforce(replica, state));
            return;
        }
        long confirmedIndex = replica.confirmedIndex();
        writer.run(
                stored -> stored.saveTrust(state, trust, confirmedIndex),
                () -> flusher.whenFlushed(() -> unsaved.remove(replica)));
        if (trust == Trust.DIFFERS) {
            replica.stall();
            Leadership leadership = replica.raft.leadership();
            if (leadership != null) {
                leaseShedder.abdicate(replica, leadership);
            }
        }
    }
}
