package io.stillframe.backup.schedule;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.backup.continuous.Reach;
import io.stillframe.backup.jobs.state.Counter;
import io.stillframe.backup.jobs.state.KnownSaved;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.merge.ProofLedger;
import io.stillframe.backup.readback.ReadBacks;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.Json;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of schedules, and which of them may disagree with their collections. */
final class ScheduleStore implements SavedSchedules {
    static final String SCHEDULES = "schedules.1";

    /** The schedules that may have been paused or dropped in changes that a repair has lost. */
    static final String UNCONFIRMED = "unconfirmed-schedules.1";

    private final Term term;
    private final MetaTable<Boolean> unconfirmed;
    private final MetaTable<Schedule> schedules;
    private final MetaTable<Reach> reaches;
    private final MetaTable<DueMerge> merges;
    private final ProofLedger.Tables proofs;
    private final DroppedSchedules dropped;
    private final Counter ids;
    private final Set<Long> doubted = new HashSet<>();

    ScheduleStore(Term term) {
        this.term = term;
        this.schedules = term.leader().table(SCHEDULES, Schedule.class);
        this.unconfirmed = term.leader().table(UNCONFIRMED, Boolean.class);
        this.reaches = term.leader().table("reaches.1", Reach.class);
        this.merges = term.leader().table("due-merges.1", DueMerge.class);
        this.proofs = new ProofLedger.Tables(term.leader());
        this.dropped = new DroppedSchedules(term);
        this.ids = new Counter(term.leader(), "schedule-ids.1");
    }

    List<Schedule> all() {
        return List.copyOf(schedules.rows().values());
    }

    @Nullable
    Schedule find(long id) {
        return schedules.get(Term.rowKey(id));
    }

    /** The schedule that writes to the collection, under this name or another. */
    Optional<Schedule> writingTo(Location location) {
        return all().stream()
                .filter(schedule -> schedule.location().isSameCollection(location))
                .findFirst();
    }

    /** Without their progress, so that what is saved changes only when an operator changes it. */
    @Override
    public List<JsonNode> saved() {
        return all().stream()
                .<JsonNode>map(schedule -> Json.MAPPER.valueToTree(schedule.unstarted(schedule.id())))
                .toList();
    }

    @Override
    public boolean takesIncrementals(long id) {
        Schedule schedule = find(id);
        return schedule != null && schedule.incremental() != null;
    }

    @Override
    public long heldFrom(long id) {
        Schedule schedule = find(id);
        return schedule == null ? 0 : schedule.heldFrom();
    }

    @Override
    public long keptFrom(long id) {
        Schedule schedule = find(id);
        return schedule == null || schedule.keepNanos() == 0
                ? 0
                : term.runningTime().ago(Duration.ofNanos(schedule.keepNanos()));
    }

    @Override
    public @Nullable Location locationOf(long id) {
        Schedule schedule = find(id);
        return schedule == null ? null : schedule.location();
    }

    @Override
    public List<KnownSaved> sightings() {
        return Stream.concat(all().stream().map(this::sightingOf), dropped.sightings())
                .toList();
    }

    private KnownSaved sightingOf(Schedule schedule) {
        return new KnownSaved(
                schedule.location().uri(),
                term.cluster().clusterId(),
                reachOf(schedule).saved());
    }

    @Override
    public void inherit(List<JsonNode> saved, Location restored) {
        List<Schedule> given = saved.stream()
                .map(row -> inherited(row, restored))
                .filter(schedule -> ownAt(schedule.location()).isEmpty())
                .toList();
        for (Schedule present : all()) {
            if (present.isInherited() && !given.contains(present.unstarted(0))) {
                delete(present.id(), term.leader().changes());
            }
        }
        for (Schedule schedule : given) {
            if (writingTo(schedule.location()).isEmpty()) {
                Changes changes = term.leader().changes();
                put(schedule.unstarted(nextId(changes)), changes).commit();
            }
        }
    }

    @Override
    public Location heirOf(JsonNode saved, @Nullable Location restored) {
        Location given = inherited(saved, restored).location();
        return ownAt(given).map(Schedule::location).orElse(given);
    }

    @Override
    public String uriOf(JsonNode saved) {
        return Json.MAPPER.convertValue(saved, Schedule.class).location().uri();
    }

    private Optional<Schedule> ownAt(Location location) {
        return writingTo(location).filter(schedule -> !schedule.isInherited());
    }

    private static Schedule inherited(JsonNode saved, @Nullable Location restored) {
        Schedule schedule = Json.MAPPER.convertValue(saved, Schedule.class);
        if (restored != null && restored.keyFile() != null && restored.isSameCollection(schedule.location())) {
            schedule = schedule.withLocation(schedule.location().withKeyFile(restored.keyFile()));
        }
        return schedule.unstarted(0);
    }

    @Override
    public List<String> copies() {
        return all().stream()
                .flatMap(schedule -> Stream.ofNullable(schedule.policy().copy().uri()))
                .toList();
    }

    @Override
    public Changes standDown(Changes changes) {
        all().forEach(schedule -> put(schedule.unstarted(schedule.id()), changes));
        return changes;
    }

    @Override
    public void pauseAll() {
        all().stream().filter(schedule -> !schedule.paused()).forEach(schedule -> save(schedule.withPaused(true)));
    }

    /** How far a continuous schedule has come, by its rounds or by its jobs. */
    Reach reachOf(Schedule schedule) {
        return Objects.requireNonNullElse(reaches.get(Term.rowKey(schedule.id())), Reach.NONE)
                .atLeast(schedule.heldFrom());
    }

    Changes putReach(Schedule schedule, Reach reach, Changes changes) {
        return schedule.continuous() ? changes.put(reaches, Term.rowKey(schedule.id()), reach) : changes;
    }

    ProofLedger proofsOf(long id) {
        return new ProofLedger(proofs, id);
    }

    @Nullable
    DueMerge mergeOf(Schedule schedule) {
        return merges.get(Term.rowKey(schedule.id()));
    }

    Changes putMerge(long id, DueMerge merge, Changes changes) {
        return changes.put(merges, Term.rowKey(id), merge);
    }

    Changes deleteMerge(long id, Changes changes) {
        return changes.delete(merges, Term.rowKey(id));
    }

    long nextId(Changes changes) {
        return ids.next(changes);
    }

    long lastId() {
        return ids.last();
    }

    Changes put(Schedule schedule, Changes changes) {
        return changes.put(schedules, Term.rowKey(schedule.id()), schedule);
    }

    void save(Schedule schedule) {
        put(schedule, term.leader().changes()).commit();
    }

    boolean isUnconfirmed(long id) {
        return unconfirmed.get(Term.rowKey(id)) != null;
    }

    Changes confirm(long id, Changes changes) {
        return isUnconfirmed(id) ? changes.delete(unconfirmed, Term.rowKey(id)) : changes;
    }

    Optional<DroppedSchedules.Unreplaced> unreplaced() {
        return dropped.unreplaced();
    }

    /** An operator has said how often the cluster is to be backed up from now on. */
    Changes noteReplaced(Changes changes) {
        return dropped.noteReplaced(changes);
    }

    /** For an operator, who is then reminded to replace it. */
    void delete(long id) {
        Changes changes = term.leader().changes();
        Optional.ofNullable(find(id)).ifPresent(schedule -> dropped.awaitReplacement(schedule, changes));
        delete(id, changes);
    }

    private void delete(long id, Changes changes) {
        ReadBacks.forget(term, id, confirm(id, changes));
        Schedule schedule = find(id);
        if (schedule != null) {
            dropped.add(id, sightingOf(schedule), changes);
        }
        if (schedule != null && schedule.merges()) {
            proofsOf(id).forget(deleteMerge(id, changes));
        }
        // Another may take its place, and must find the unsaved history.
        Duration retention = term.leader().settings().get(Setting.HISTORY_RETENTION);
        holdOf(id)
                .ifPresent(hold -> changes.protect(
                        Protection.forOneRetention("dropped " + owner(id), hold.timestamp(), term.time(), retention)));
        changes.delete(schedules, Term.rowKey(id))
                .delete(reaches, Term.rowKey(id))
                .release(owner(id))
                .commit();
    }

    Optional<Protection> holdOf(long id) {
        return term.leader().protections().stream()
                .filter(protection -> protection.owner().equals(owner(id)))
                .findFirst();
    }

    /** Gives it another key or collection, which may stand elsewhere. */
    void move(Schedule schedule, Location location) {
        save(schedule.withLocation(location));
        doubt(schedule.id());
    }

    @Override
    public void doubt(long id) {
        doubted.add(id);
    }

    boolean takeDoubt(long id) {
        return doubted.remove(id);
    }

    /** The name on the hold of its merge, if that needs one. */
    static String ownerForMerge(long id) {
        return "the merge of " + owner(id);
    }

    /** The name on its hold. */
    static String owner(long id) {
        return "schedule " + id;
    }
}
