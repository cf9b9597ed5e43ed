package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.PromisedMoments.Moment;
import io.stillframe.archive.PromisedMoments.Terms;
import io.stillframe.archive.copy.Copier;
import io.stillframe.archive.copy.CopyRetention;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.inventory.CatalogNames;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.prune.Past;
import io.stillframe.archive.prune.RetentionRule;
import io.stillframe.archive.prune.Sanction;
import io.stillframe.archive.prune.Steward;
import io.stillframe.archive.prune.Tiers;
import io.stillframe.backup.api.CopyOptions;
import io.stillframe.backup.api.Policy;
import io.stillframe.history.Birth;
import io.stillframe.protocol.Json;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Over a year of a schedule and its copy, with tiers, pins, outages, failovers, ways back and slow deletes. Both places must keep
 * every moment that {@link PromisedMoments} says they owe, and in the end let the others go. The clusters are on paper.
 */
public final class RetentionScenario {
    private static final int STEPS = 50;
    private static final int DAY = 86_400;
    private static final String URI = "/backups";

    /** An owner's schedule, at some time. */
    private record Orders(Terms inCollection, Terms inCopy) {}

    private final Simulator simulator;
    private final Owners owners;
    private final MemoryDestination far = new MemoryDestination();
    private final Archive copy = new Archive(far.withoutFaults(), null);
    private final PromisedMoments ofCollection = new PromisedMoments();
    private final PromisedMoments ofCopy = new PromisedMoments();

    /** Whether the schedule keeps the copy. Otherwise `backup copy` does, whose terms never change. */
    private final boolean scheduled;

    private final Map<Moment, Orders> madeUnder = new LinkedHashMap<>();
    private final Set<Integer> turnsWithDroppedWrites = new HashSet<>();
    private final List<Moment> ofThisTurn = new ArrayList<>();
    private final Map<String, Moment> pinned = new TreeMap<>();
    private Orders policy;
    private int turn;
    private boolean isNew;
    private long ranSeconds;

    public RetentionScenario(Simulator simulator) {
        this.simulator = simulator;
        owners = new Owners(simulator.random().nextLong(), null);
        scheduled = simulator.chance(0.6);
        policy = new Orders(anyTerms(), anyTerms());
    }

    public void run() {
        adopt(policy);
        backUp(true);
        for (int step = 0; step < STEPS; step++) {
            switch (simulator.random().nextInt(16)) {
                case 0, 1 -> switchOff();
                case 2, 3 -> changeOwner();
                case 4 -> alter();
                case 5 -> pinOrUnpin();
                default -> {}
            }
            runFor(simulator.random().nextInt(1, 12));
        }
        requireAgeing();
    }

    private void runFor(int days) {
        owners.pass(days * DAY);
        ranSeconds += (long) days * DAY;
        backUp(false);
        if (simulator.chance(0.5)) {
            backUp(true);
        }
        prune();
    }

    private void backUp(boolean full) {
        if (full) {
            // Or the next incremental would not follow the last.
            long from = owners.owner.saved;
            note(owners.export(), true);
            owners.owner.saved = from;
        }
        note(owners.incremental(), false);
    }

    private void note(String id, boolean isFull) {
        Owners.Cluster owner = owners.owner;
        Moment moment = new Moment(id, owner.id, owner.saved, isFull, turn, ranSeconds, owner.contentsAt(owner.saved));
        ofThisTurn.add(moment);
        madeUnder.put(moment, policy);
        ofCollection.add(moment);
        ofCopy.add(moment);
    }

    private void switchOff() {
        long from = owners.owner.now();
        owners.pass(simulator.random().nextInt(1, 100) * DAY);
        owners.owner.outages.add(new Window(from, owners.owner.now()));
        simulator.count("outages");
    }

    private void changeOwner() {
        List<Moment> kept = ofThisTurn.stream()
                .filter(ofCollection.owed()::contains)
                .filter(ofCopy.owed()::contains)
                .toList();
        Moment fork = simulator.chance(0.2) ? kept.get(Math.max(0, kept.size() - 3)) : kept.getLast();
        if (!fork.equals(ofThisTurn.getLast())) {
            turnsWithDroppedWrites.add(turn);
            simulator.count("failovers that drop writes");
        }
        ranSeconds = fork.ranSeconds();
        owners.pass(simulator.chance(0.5) ? 60 : simulator.random().nextInt(1, 100) * DAY);
        String next = simulator.pick(Stream.of("a", "b", "c")
                .filter(id -> !id.equals(owners.owner.id))
                .toList());
        simulator.count(owners.cluster(next).saved > 0 ? "ways back" : "failovers");
        turn++;
        ofThisTurn.clear();
        Birth birth = owners.bear(next, fork.asOf());
        isNew = simulator.chance(0.2);
        adopt(isNew ? anyPolicy() : policy);
        copyOnce(far.withoutFaults(), policy.inCopy(), false);
        owners.borrow(birth);
        backUp(false);
    }

    private void alter() {
        adopt(anyPolicy());
        backUp(false);
    }

    private void pinOrUnpin() {
        Moment moment = simulator.pick(ofCollection.owed());
        if (!pinned.isEmpty() && simulator.chance(0.4)) {
            unpin(pinned.keySet().iterator().next());
        } else if (owners.archive.list().stream().anyMatch(backup -> backup.id().equals(moment.id()))) {
            owners.archive.deletions().pins().pin(moment.id(), null);
            pinned.put(moment.id(), moment);
            simulator.count("pins");
        }
    }

    private void unpin(String id) {
        pinned.remove(id);
        for (Archive place : List.of(owners.archive, copy)) {
            if (place.deletions().pins().ids().contains(id)) {
                place.deletions().pins().unpin(id);
            }
        }
    }

    private void prune() {
        AtomicBoolean slow = new AtomicBoolean(simulator.chance(0.2));
        far.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.DELETE && name.endsWith(".data") && slow.getAndSet(false)) {
                simulator.count("slow deletes beside a copier that keeps all");
                copyOnce(far.withoutFaults(), new Terms(0, 0), false);
            }
        });
        copyOnce(far, policy.inCopy(), true);
        ofCopy.onPruning(policy.inCopy(), ranSeconds, moment -> isExempt(moment, true));
        check(copy, ofCopy, "copy");
        if (policy.inCollection().days() > 0 && !pruneCollection().isEmpty()) {
            simulator.count("prunings");
        }
        ofCollection.onPruning(policy.inCollection(), ranSeconds, moment -> isExempt(moment, false));
        check(owners.archive, ofCollection, "collection");
    }

    private boolean isExempt(Moment moment, boolean inCopy) {
        if (pinned.containsKey(moment.id()) || turnsWithDroppedWrites.contains(moment.turn())) {
            return true;
        }
        if (moment.turn() == turn) {
            return false;
        }
        if (isNew && (scheduled || !inCopy)) {
            return true;
        }
        // A former schedule is known by its newest backup. Once the last is no longer owed, that may be any from this
        // moment on.
        List<Moment> witnesses = madeUnder.keySet().stream()
                .filter(later -> later.turn() == moment.turn() && later.asOf() >= moment.asOf())
                .toList();
        boolean lastIsOwed = (inCopy ? ofCopy : ofCollection).owed().contains(witnesses.getLast());
        return (lastIsOwed ? List.of(witnesses.getLast()) : witnesses)
                .stream()
                        .map(madeUnder::get)
                        .allMatch(former -> !policy.inCollection().cover(former.inCollection())
                                || (inCopy && !policy.inCopy().cover(former.inCopy())));
    }

    private void check(Archive place, PromisedMoments promised, String name) {
        List<BackupSummary> listed = place.inventory().snapshot(Scope.ALL).backups();
        promised.requireAllIn(listed, name);
        for (BackupSummary backup : listed) {
            assertThat(place.destination().list(Layout.folderOf(backup.id())))
                    .as("the files of %s in the %s", backup.id(), name)
                    .anyMatch(file -> file.endsWith(backup.versions() > 0 ? ".data" : CatalogNames.SUFFIX));
        }
        Moment moment = simulator.pick(promised.owed());
        assertThat(Owners.restore(place, moment.asOf(), moment.cluster())).isEqualTo(moment.contents());
        simulator.trace(listed.size());
    }

    /** So that keeping everything does not pass. */
    private void requireAgeing() {
        List.copyOf(pinned.keySet()).forEach(this::unpin);
        adopt(new Orders(new Terms(30, 0), scheduled ? new Terms(30, 0) : policy.inCopy()));
        String old = owners.incremental();
        for (int left = 3; left > 0; left--) {
            backUp(true);
            runFor(100);
        }
        assertThat(owners.archive.list()).extracting(BackupSummary::id).doesNotContain(old);
        if (policy.inCopy().days() > 0) {
            assertThat(copy.list()).extracting(BackupSummary::id).doesNotContain(old);
        }
    }

    private Orders anyPolicy() {
        return new Orders(anyTerms(), scheduled ? anyTerms() : policy.inCopy());
    }

    private Terms anyTerms() {
        return simulator.chance(0.1)
                ? new Terms(0, 0)
                : new Terms(simulator.pick(List.of(15, 35, 90)), simulator.pick(List.of(0, 0, 3, 13)));
    }

    /** Saves it as a cluster does. */
    private void adopt(Orders next) {
        policy = next;
        ObjectNode schedule = Json.MAPPER.createObjectNode();
        schedule.putObject("location")
                .put("uri", URI)
                .put("id", owners.archive.ownership().collectionId());
        CopyRetention own = retentionOf(next.inCollection());
        schedule.put("keep_nanos", own.keepNanos());
        CopyOptions options = scheduled ? new CopyOptions("/far", retentionOf(next.inCopy()), 0) : CopyOptions.NONE;
        schedule.set("policy", Json.MAPPER.valueToTree(new Policy(own.tiers(), options, null, 0)));
        owners.owner.schedules = List.of(schedule);
    }

    private static CopyRetention retentionOf(Terms terms) {
        return new CopyRetention(Duration.ofDays(terms.days()).toNanos(), new Tiers(0, 0, terms.months(), 0));
    }

    private Steward steward() {
        return new Steward(owners.owner.id, owners.owner.configuration(), URI, isNew);
    }

    private List<String> pruneCollection() {
        Past past = owners.archive.deletions().pastOf(owners.owner.id, steward().configuration());
        RetentionRule rule =
                new RetentionRule(retentionOf(policy.inCollection()).keep(), past, steward());
        return History.prune(owners.archive, rule.inCollection(owners.owner.saved, owners.owner.now()));
    }

    private void copyOnce(MemoryDestination place, Terms terms, boolean prunes) {
        Copier copier = new Copier(owners.archive, new Archive(place, null), retentionOf(terms), 0);
        copier.begin(owners.random);
        for (int steps = 0; step(copier, prunes).more(); steps++) {
            assertThat(steps).as("the copier's steps").isLessThan(1_000);
        }
    }

    private Copier.Progress step(Copier copier, boolean prunes) {
        return copier.step(1 << 20, owners.owner.now(), scheduled ? steward() : null, prunes ? Sanction.GIVEN : null);
    }
}
