package io.stillframe.archive.inventory;

import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.IncompleteBackups;
import io.stillframe.archive.chain.LostMoments;
import io.stillframe.archive.chain.LostWrites;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.chain.ProvenPast;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A collection at one reading, in which each backup has a {@link Standing}. Whoever chooses among backups asks here, with
 * a {@link Purpose}. The notes of damage and the proofs cost requests, so they are read only if a question needs them.
 * One thread at a time may use it. See journal/one-judge.md.
 */
public final class View {
    private final Inventory inventory;
    private final Keyring keys;
    private final CollectionState snapshot;
    private final Contents contents;
    private final long since;
    private final Map<String, BackupSummary> hidden;
    private final Set<String> foundDamaged = new HashSet<>();
    private final Map<String, Boolean> trusted = new HashMap<>();
    private final Map<BackupSummary, List<Window>> repairWindows = new HashMap<>();
    private DamageNotes.@Nullable Noted noted;
    private @Nullable IncompleteBackups incomplete;
    private Set<String> unlisted = Set.of();

    View(
            Inventory inventory,
            CollectionState snapshot,
            Contents contents,
            long since,
            Map<String, BackupSummary> hidden) {
        this.inventory = inventory;
        this.keys = inventory.keys();
        this.snapshot = snapshot;
        this.contents = contents;
        this.since = since;
        this.hidden = hidden;
    }

    /** The gravest. Without a key, none is blamed on that, since listing needs none. */
    public Standing standingOf(BackupSummary backup) {
        return Stream.of(Standing.values())
                .filter(standing -> (standing != Standing.OTHER_KEY || keys.encrypts()) && has(backup, standing))
                .findFirst()
                .orElseThrow();
    }

    public boolean has(BackupSummary backup, Standing standing) {
        String id = backup.id();
        return switch (standing) {
            case DAMAGED_MANIFEST ->
                hidden.containsKey(id) && !contents.unreadable().contains(id);
            case UNREADABLE -> contents.unreadable().contains(id);
            case DAMAGED_DATA -> foundDamaged.contains(id) || noted().badData().contains(id);
            case LENDER_LOST -> backup.borrows() && !fitFor(Purpose.INHERITING).backs(backup);
            case BUILT_ON_LOST_WRITES -> lostWrites().merged().contains(id);
            case OTHER_KEY -> !keys.opens(backup);
            case MAY_LACK_KEYS -> incomplete().mayLackKeys(backup);
            case HOLDS_LOST_WRITES -> lostWrites().sound().contains(id);
            case LEAVING -> snapshot.entry().leaving().contains(id);
            case UNLISTED -> unlisted.contains(id);
            case UNPROVED -> !trusted.computeIfAbsent(id, inventory.proofs()::isTrusted);
            case SOUND -> true;
        };
    }

    /** Those that are not known to be damaged, by rising {@code asOf}. */
    public List<BackupSummary> backups() {
        return fitFor(Purpose.READING.barring(Standing.DAMAGED_DATA)).all();
    }

    /** What is wrong with each of the others, by its id. */
    public NavigableMap<String, String> damaged() {
        NavigableMap<String, String> damaged = new TreeMap<>(contents.damaged());
        contents.backups().stream()
                .filter(backup -> has(backup, Standing.DAMAGED_DATA))
                .forEach(backup -> damaged.put(backup.id(), DamageNotes.describe(backup.id())));
        return damaged;
    }

    /** The periods, with both ends, in which every moment can be restored with the given key or, given none, with some key. */
    public List<Period> restorable() {
        return offered().restorable();
    }

    /** The same for the periods of which only those moments can be restored that have keys. See {@link ProvenPast}. */
    public List<Period> unproven() {
        return offered().unproven();
    }

    /** The backups that hold nothing, since another shows that their cluster had yet to be restored. */
    public List<BackupSummary> beforeRecovery() {
        return fitFor(Purpose.READING).beforeRecovery();
    }

    /** What an operator should know or mend. */
    public List<String> warnings() {
        return Stream.of(
                        Stream.ofNullable(contents.damagedLog()),
                        damaged().values().stream(),
                        loanWarnings(),
                        keyWarnings())
                .flatMap(warnings -> warnings)
                .toList();
    }

    /** What to do about a failure, if it names a file of one of the cluster's backups. */
    public Optional<String> adviceAfter(String failure, String clusterId) {
        return contents.backups().stream()
                .filter(backup -> failure.contains(Layout.folderOf(backup.id()) + "/"))
                .findFirst()
                .map(bad -> newestRestorable(clusterId, bad.startsChain() ? bad.firstRestorable() - 1 : bad.from()))
                .filter(OptionalLong::isPresent)
                .map(time ->
                        "The newest time before that backup is --as-of " + RestorableTimes.describe(time.getAsLong())
                                + ". After `backup verify`, a restore or a standby goes round the damage where it can");
    }

    public IncompleteBackups incomplete() {
        if (incomplete == null) {
            incomplete = new IncompleteBackups(new RestorableTimes(contents.backups()));
        }
        return incomplete;
    }

    public RestorableTimes fitFor(Purpose purpose) {
        RestorableTimes fit = new RestorableTimes(Stream.concat(contents.backups().stream(), hidden.values().stream())
                .filter(backup -> isFitItself(backup, purpose))
                .toList());
        return purpose.barred().contains(Standing.LENDER_LOST) ? fit.backed() : fit;
    }

    public boolean isFit(BackupSummary backup, Purpose purpose) {
        return isFitItself(backup, purpose)
                && (!backup.borrows()
                        || !purpose.barred().contains(Standing.LENDER_LOST)
                        || fitFor(purpose).backs(backup));
    }

    /** The route with its lenders' routes, which are chosen as for a restore. */
    public ChainOutline completed(ChainOutline route) {
        ChainOutline whole = route.completedBy(this::lentTo);
        if (whole == null) {
            throw ArchiveException.refused("backup " + route.ids().getFirst() + " rests on over "
                    + ChainOutline.LOANS_MAX + " borrowed fulls");
        }
        return whole;
    }

    /**
     * The backups that give the state at a time or, given none, the newest state; of any cluster, given none. No other
     * moment stands in for the one that is asked for, and no chain is given that leads on from lost writes.
     *
     * <p>It is the shortest chain if that is fit, or else a way round what is not. Failing that it is unfit, and the caller
     * decides: damage may spare the keys that are wanted.
     */
    public ChainOutline route(Purpose purpose, @Nullable Long asOf, @Nullable String clusterId, boolean quick) {
        ChainOutline shortest = shortest(asOf, clusterId, quick);
        Purpose careful = purpose.barring(Standing.BUILT_ON_LOST_WRITES, Standing.MAY_LACK_KEYS);
        Purpose lenient = careful.tolerating(Standing.DAMAGED_DATA);
        return Stream.of(shortest)
                .filter(route -> route.backups().stream().allMatch(backup -> isFit(backup, purpose)))
                .filter(this::wasEverSo)
                .findFirst()
                .or(() -> wayRound(shortest, careful))
                .or(() -> Optional.of(shortest).filter(this::wasEverSo))
                .or(() -> wayRound(shortest, lenient))
                .orElseThrow(() ->
                        ArchiveException.refused("backup " + shortest.ids().getLast() + DamageNotes.NEVER_WAS
                                + ". Choose a time before the repair, or after the next full backup"));
    }

    /** The same by the manifests alone. */
    public ChainOutline shortest(@Nullable Long asOf, @Nullable String clusterId, boolean quick) {
        return contents.chain(
                asOf,
                asOf == null && clusterId == null ? heirOfAll() : clusterId,
                keys,
                mayBeLater(quick),
                chain -> adviceUpTo(chain.asOf(), chain));
    }

    /** The owner, if the other clusters' backups are all of its past. Null if there is only one cluster, or a doubt. */
    public @Nullable String heirOfAll() {
        Identity identity = snapshot.entry().identity();
        Set<String> clusters = new RestorableTimes(contents.backups()).clusterIds();
        return identity != null
                        && clusters.size() > 1
                        && clusters.contains(identity.cluster())
                        && clusters.stream().allMatch(new Descent(this, identity.cluster())::follows)
                ? identity.cluster()
                : null;
    }

    /** Null if it has saved none, or the keys do not open that backup. */
    public @Nullable Configuration newestConfigurationOf(String clusterId) {
        return newestConfigurationAmong(backup -> backup.clusterId().equals(clusterId));
    }

    public @Nullable Configuration newestConfigurationAmong(Predicate<BackupSummary> chosen) {
        return contents.backups().reversed().stream()
                .filter(chosen.and(BackupSummary::hasConfiguration))
                .findFirst()
                .filter(keys::opens)
                .map(backup -> Configuration.in(inventory.manifests().open(backup), keys.keyOf(backup)))
                .map(Configuration::withoutRanges)
                .orElse(null);
    }

    /** The furthest that the backups lead from this full, without leading on from lost writes. */
    public ChainOutline onwardFrom(BackupSummary full, Purpose purpose) {
        ChainOutline furthest = fitFor(purpose).lineOf(full).onwardFrom(full);
        return wasEverSo(furthest)
                ? furthest
                : fitFor(purpose.barring(Standing.HOLDS_LOST_WRITES))
                        .lineOf(full)
                        .onwardFrom(full);
    }

    /** The cluster's last moment up to the time that can be restored. */
    public OptionalLong newestRestorable(String clusterId, long latest) {
        return restorable().stream()
                .filter(period -> period.clusterId().equals(clusterId) && period.from() <= latest)
                .mapToLong(period -> Math.min(period.to(), latest))
                .max();
    }

    /** What to restore instead of a later state of the chain's cluster. */
    public String adviceUpTo(long latest, ChainOutline chain) {
        OptionalLong time = newestRestorable(chain.backups().getFirst().clusterId(), latest);
        return time.isEmpty()
                ? "No earlier time can be restored either"
                : "Choose a time with --as-of, such as " + RestorableTimes.describe(time.getAsLong())
                        + ", the newest that can be restored";
    }

    /**
     * Whether a backup whose manifest is damaged may have a later state than another. The log knows, unless the damage is
     * older than the log. A job that was started earlier may have waited for its time, so then only its files can clear it.
     *
     * @param quick whether to go by its id alone, in place of listing those
     */
    public BiPredicate<String, BackupSummary> mayBeLater(boolean quick) {
        return (id, other) -> {
            BackupSummary listed = hidden.get(id);
            return listed != null
                    ? listed.asOf() > other.asOf()
                    : !other.isLaterThan(id)
                            || (!quick && inventory.catalogNames().timeOf(id) > other.asOf());
        };
    }

    /** All that can be read, less the claims to a sound past on which no moment from this one on may rest. */
    public List<BackupSummary> withConfirmedPast(long earliest) {
        return ProvenPast.confirmed(contents.backups(), earliest, full -> {
            try {
                return !inventory.manifests().get(full.id()).formed();
            } catch (ArchiveException unreadable) {
                return true;
            }
        });
    }

    /** Counts these among the backups with damaged data from now on. */
    public View knowingDamaged(Set<String> ids) {
        foundDamaged.addAll(ids);
        return this;
    }

    /** Has the notes read anew at the next question. */
    public View forgettingNotes() {
        noted = null;
        return this;
    }

    /** The same with backups that the log lacks. */
    View plusUnlisted(Contents beyond) {
        View all = new View(inventory, snapshot, contents.plus(beyond), since, hidden);
        all.unlisted = beyond.backups().stream().map(BackupSummary::id).collect(Collectors.toSet());
        return all;
    }

    public LostWrites lostWrites() {
        return noted().lost();
    }

    public CollectionState snapshot() {
        return snapshot;
    }

    /** What the manifests have shown. */
    public Contents contents() {
        return contents;
    }

    /** The time from which it has every backup. */
    public long since() {
        return since;
    }

    /** By id, the listed backups that are not among the contents, since their manifests are damaged or unreadable. */
    public Map<String, BackupSummary> hidden() {
        return hidden;
    }

    public RestorableTimes dependable() {
        return fitFor(Purpose.BUILDING);
    }

    public Set<String> leaving() {
        return Set.copyOf(snapshot.entry().leaving());
    }

    private boolean isFitItself(BackupSummary backup, Purpose purpose) {
        return purpose.barred().stream()
                .noneMatch(standing -> standing != Standing.LENDER_LOST && has(backup, standing));
    }

    private ChainOutline lentTo(BackupSummary borrowed) {
        try {
            return route(
                    Purpose.RESTORING, borrowed.loan().asOf(), borrowed.loan().lender(), true);
        } catch (ArchiveException refusal) {
            throw new ArchiveException(
                    LoanRules.describe(borrowed) + ", but " + refusal.getMessage(), refusal.isRetryable(), refusal);
        }
    }

    private boolean wasEverSo(ChainOutline route) {
        return !lostWrites().spoil(route.ids());
    }

    private Optional<ChainOutline> wayRound(ChainOutline unfit, Purpose purpose) {
        BackupSummary full = unfit.backups().getFirst();
        return Stream.of(purpose, purpose.barring(Standing.HOLDS_LOST_WRITES))
                .flatMap(each ->
                        Stream.ofNullable(fitFor(each).chainTo(full.clusterId(), full.encrypted(), unfit.asOf())))
                .filter(this::wasEverSo)
                .findFirst();
    }

    /** The periods, without their ends, that no backup spans or that a repair has spoilt. Damage makes none. */
    public List<Period> gaps() {
        List<BackupSummary> all = contents.backups();
        List<Period> holes = new ArrayList<>(lostWrites().spoiltAmong(all));
        holes.addAll(lostMomentsAmong(new RestorableTimes(all)));
        return new RestorableTimes(all, holes).gaps();
    }

    private List<Period> lostMomentsAmong(RestorableTimes backups) {
        return LostMoments.among(backups, backup -> repairWindows.computeIfAbsent(backup, this::repairWindowsIn));
    }

    /** An unfit backup still tells of restores and of the founding, so its moments are cut out and it stays. */
    private RestorableTimes offered() {
        RestorableTimes fit =
                fitFor(keys.encrypts() ? Purpose.RESTORING : Purpose.RESTORING.tolerating(Standing.OTHER_KEY));
        List<BackupSummary> all = withConfirmedPast(0);
        List<Period> holes = new ArrayList<>(lostWrites().spoiltAmong(fit.all()));
        holes.addAll(new RestorableTimes(all).coveredBeyond(fit));
        holes.addAll(lostMomentsAmong(fit));
        return new RestorableTimes(all, holes);
    }

    /** None if the keys cannot tell, or the backup has just gone. */
    private List<Window> repairWindowsIn(BackupSummary backup) {
        try {
            Configuration saved = backup.hasConfiguration() && keys.opens(backup)
                    ? Configuration.in(inventory.manifests().open(backup), keys.keyOf(backup))
                    : null;
            return saved == null ? List.of() : saved.lost();
        } catch (ArchiveException unreadable) {
            return List.of();
        }
    }

    private Stream<String> loanWarnings() {
        return contents.backups().stream()
                .filter(backup -> has(backup, Standing.LENDER_LOST))
                .map(LoanRules::lost);
    }

    private Stream<String> keyWarnings() {
        Map<String, List<BackupSummary>> byKey = contents.backups().stream()
                .filter(backup -> keys.encrypts() && has(backup, Standing.OTHER_KEY))
                .collect(Collectors.groupingBy(
                        backup -> backup.encrypted() ? "encrypted with key " + backup.keyId() : "not encrypted",
                        TreeMap::new,
                        Collectors.toList()));
        return byKey.entrySet().stream()
                .map(closed ->
                        "the given key, %s, does not open the backups that are %s (%d, up to %s), so their moments are left out. %s"
                                .formatted(
                                        keys.givenId(),
                                        closed.getKey(),
                                        closed.getValue().size(),
                                        closed.getValue().getLast().id(),
                                        closed.getValue().getLast().encrypted()
                                                ? "Give that key, or find out who ran `backup change-key`"
                                                : "Read those without a key"));
    }

    private DamageNotes.Noted noted() {
        if (noted == null) {
            noted = inventory.notes().read();
        }
        return noted;
    }
}
