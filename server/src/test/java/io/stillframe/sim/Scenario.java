package io.stillframe.sim;

import io.stillframe.archive.DeletionScenario;
import io.stillframe.archive.RetentionScenario;
import io.stillframe.backup.BorrowScenario;
import io.stillframe.backup.CollectionScenario;
import io.stillframe.backup.InheritanceScenario;
import io.stillframe.backup.RefoundingScenario;
import io.stillframe.node.AddressScenario;
import io.stillframe.node.CommandScenario;
import io.stillframe.node.ContentionScenario;
import io.stillframe.node.CostScenario;
import io.stillframe.node.CrowdedScenario;
import io.stillframe.node.OutageScenario;
import io.stillframe.node.OutlierScenario;
import io.stillframe.node.PauseScenario;
import io.stillframe.node.ProbationScenario;
import io.stillframe.node.RightsScenario;
import io.stillframe.node.TimeScenario;
import io.stillframe.sim.cluster.ClusterScenario;
import io.stillframe.sim.cluster.ContinuousScenario;
import io.stillframe.sim.cluster.Extra;
import io.stillframe.sim.cluster.OnlineScenario;
import io.stillframe.sim.cluster.RecoveryScenario;
import io.stillframe.sim.cluster.RejoinScenario;
import io.stillframe.sim.cluster.RepairScenario;
import io.stillframe.sim.cluster.RepairScenario.SlowClocks;
import io.stillframe.sim.cluster.ReplayScenario;
import io.stillframe.sim.cluster.SwitchoverScenario;
import io.stillframe.sim.log.LogEndScenario;
import io.stillframe.sim.log.LogScenario;
import io.stillframe.sim.raft.RaftScenario;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The simulations that a seed can be run against. */
public enum Scenario {
    /** One write-ahead log, against a model. */
    LOG,
    /** The same with checkpoints, and with damage that it then lives with. */
    CHECKPOINTS,
    /** One log whose power is cut at any step, and whose end and its second copy are then harmed. */
    ENDS,
    /** One Raft group on the real log, over a network that loses, repeats and reorders messages. */
    RAFT,
    /** Whole nodes and clients, with backups and restores. */
    CLUSTER,
    /** The same in zones, which fail as a whole, and with staggered starts. */
    ZONES,
    /** A cluster whose every seed has Redis users. */
    REDIS,
    /** A cluster whose every seed has values of 4 MiB. */
    LARGE,
    /** A cluster whose every seed has a rolling upgrade. */
    UPGRADE,
    /** A cluster whose every seed has a bank. */
    BANK,
    /** A cluster with consumers of change feeds. */
    FEED,
    /** A cluster with a bank, whose nodes keep taking each other for dead. */
    FAILOVER,
    /** A cluster whose every seed has keys that expire. */
    EXPIRY,
    /** A cluster whose seed draws any features together, and perhaps a second one as its standby. */
    FREE,
    /** Whole nodes as a standby, which is promoted and then has a prefix rolled back. */
    RECOVERY,
    /** Whole nodes that serve clients, feeds and continuous backup while they are restored from files that come and go. */
    ONLINE,
    /** The same, but some files stay away, and ranges are repaired before their keys are loaded. */
    SALVAGE,
    /** Two clusters that fail over to each other, each time beside a source that runs on. */
    REJOIN,
    /** Two clusters that switch over and back, while the command, a node or the network fails at some step. */
    SWITCHOVER,
    /** Up to three clusters that change roles in every way, whose settings, schedules and users are compared with a model. */
    INHERITANCE,
    /** A cluster whose metadata group a repair sets back to some step of a change of role, or starts anew. */
    REFOUNDING,
    /** Whole nodes and clients under continuous backup, with replacements, changes of key and deletions beside it. */
    CONTINUOUS,
    /** Whole nodes, of which so many are lost that ranges must be repaired. The lost nodes return. */
    REPAIR,
    /** The same, but the survivors lose power well before the loss, and boot with slow wall clocks. */
    MISTIMED,
    /** The same, but every clock that is left has missed the outage. */
    UNTIMED,
    /** Whole nodes that move to new addresses, one by one and all at once, and then a copy of one beside its original. */
    ADDRESSES,
    /** Whole nodes on machines that withhold the processor. */
    CROWDED,
    /** Whole nodes, of which one loses packets, is late, keeps falling silent or is out of the clients' reach. */
    OUTLIERS,
    /** Whole nodes with small disks, under small requests that cost much. */
    COSTS,
    /** Whole nodes under many transactions on the same few keys. */
    CONTENTION,
    /** Whole nodes under Java clients that each keep many transactions on the same keys in flight. */
    PIPELINES,
    /** Whole nodes under guarded transfers between a few accounts, which are often nearly empty. */
    ACCOUNTS,
    /** Whole nodes that all lose power, but for one that stays off or is beyond a partition. */
    OUTAGE,
    /** Whole nodes that lose power again and again, while clients only ask for the time. */
    TIME,
    /** Whole nodes that stop for seconds or hours, and start with wall clocks that are ahead, while keys expire. */
    PROBATION,
    /** Whole nodes that are paused without their steady clocks' counting it. */
    PAUSES,
    /** Whole nodes that are all killed after splits and merges, and replay their ranges at different speeds. */
    REPLAY,
    /** Whole nodes that are paused or killed just as an operator's command is on its way. */
    COMMANDS,
    /** Whole nodes that are cut off, frozen or restarted while a named user loses its rights. */
    RIGHTS,
    /** Clusters that die in turn, each of whose successors takes the collection over with a borrowed full. */
    BORROW,
    /** One collection with damaged data, under every kind of deletion. */
    DELETION,
    /** A year of a schedule and its copy on paper, with outages, failovers and slow deletes. */
    RETENTION,
    /** Two clusters that share one collection, under random commands. */
    COLLECTION;

    /** Returns the finished run, or throws an error that says how to replay it. */
    public Simulator run(long seed) {
        Simulator simulator = Simulator.withKnobs(seed);
        try {
            SeededSalts.during(seed, () -> play(simulator));
            return simulator;
        } catch (AssertionError | RuntimeException | StackOverflowError e) {
            String replay =
                    "bench/simulate --scenario %s --verbose %d 1".formatted(name().toLowerCase(Locale.ROOT), seed);
            throw new AssertionError(
                    "Seed %d failed at %.3f s: %s%n  Replay: %s"
                            .formatted(seed, simulator.nowNanos() / 1e9, e.getMessage(), replay),
                    e);
        }
    }

    /** Runs the first seeds, each of which checks the scenario's invariants, and returns what happened in them. */
    Set<String> eventsOfFirst(int seeds) {
        return LongStream.rangeClosed(1, seeds)
                .parallel()
                .boxed()
                .flatMap(seed -> run(seed).counts().keySet().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void play(Simulator simulator) {
        switch (this) {
            case LOG -> new LogScenario(simulator, false).run();
            case CHECKPOINTS -> new LogScenario(simulator, true).run();
            case ENDS -> new LogEndScenario(simulator).run();
            case RAFT -> new RaftScenario(simulator).run();
            case RECOVERY -> new RecoveryScenario(simulator).run();
            case ONLINE -> new OnlineScenario(simulator, false).run();
            case SALVAGE -> new OnlineScenario(simulator, true).run();
            case REJOIN -> new RejoinScenario(simulator).run();
            case SWITCHOVER -> new SwitchoverScenario(simulator).run();
            case REFOUNDING -> new RefoundingScenario(simulator).run();
            case INHERITANCE -> new InheritanceScenario(simulator).run();
            case CONTINUOUS -> new ContinuousScenario(simulator).run();
            case BORROW -> new BorrowScenario(simulator).run();
            case DELETION -> new DeletionScenario(simulator).run();
            case RETENTION -> new RetentionScenario(simulator).run();
            case COLLECTION -> new CollectionScenario(simulator).run();
            case OUTAGE -> new OutageScenario(simulator).run();
            case TIME -> new TimeScenario(simulator).run();
            case PROBATION -> new ProbationScenario(simulator).run();
            case PAUSES -> new PauseScenario(simulator).run();
            case REPLAY -> new ReplayScenario(simulator).run();
            case REPAIR -> new RepairScenario(simulator, SlowClocks.NONE).run();
            case MISTIMED -> new RepairScenario(simulator, SlowClocks.SOME_SURVIVORS).run();
            case UNTIMED -> new RepairScenario(simulator, SlowClocks.ALL_ALIKE).run();
            case COMMANDS -> new CommandScenario(simulator).run();
            case RIGHTS -> new RightsScenario(simulator).run();
            case CROWDED -> new CrowdedScenario(simulator).run();
            case OUTLIERS -> new OutlierScenario(simulator).run();
            case COSTS -> new CostScenario(simulator).run();
            case CONTENTION -> new ContentionScenario(simulator).run();
            case PIPELINES -> new ContentionScenario(simulator).runPipelines();
            case ACCOUNTS -> new ContentionScenario(simulator).runAccounts();
            case ADDRESSES -> new AddressScenario(simulator).run();
            case CLUSTER -> new ClusterScenario(simulator, false).run();
            case REDIS -> new ClusterScenario(simulator, false, Extra.REDIS).run();
            case LARGE -> new ClusterScenario(simulator, false, Extra.LARGE_VALUES).run();
            case UPGRADE -> new ClusterScenario(simulator, false, Extra.UPGRADE).run();
            case BANK -> new ClusterScenario(simulator, false, Extra.BANK).run();
            case FEED -> new ClusterScenario(simulator, false, Extra.FEEDS).run();
            case EXPIRY -> new ClusterScenario(simulator, false, Extra.EXPIRY).run();
            case FAILOVER -> new ClusterScenario(simulator, false, Extra.FALSE_ALARMS, Extra.BANK).run();
            case FREE -> ClusterScenario.free(simulator).run();
            case ZONES -> new ClusterScenario(simulator, true).run();
        }
    }
}
