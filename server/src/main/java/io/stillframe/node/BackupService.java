package io.stillframe.node;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.KeySource;
import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.admission.ExportLimits;
import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.continuous.ChangeSurvey;
import io.stillframe.backup.drill.TrialProcess;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.export.Exporter;
import io.stillframe.backup.export.SecondOpinions;
import io.stillframe.backup.export.SecondReadings;
import io.stillframe.backup.jobs.Succession;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.Loader;
import io.stillframe.backup.restore.OlderWrites;
import io.stillframe.backup.restore.PieceLoader;
import io.stillframe.backup.schedule.Scheduler;
import io.stillframe.backup.switchover.SwitchoverService;
import io.stillframe.backup.tasks.TaskHost;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.CollectionThreads;
import io.stillframe.backup.work.Work;
import io.stillframe.backup.work.WorkHost;
import io.stillframe.backup.work.Worker;
import io.stillframe.environment.Environment;
import io.stillframe.environment.Feature;
import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.feed.ChangeFeed;
import io.stillframe.governor.Governor;
import io.stillframe.governor.Urgency;
import io.stillframe.imports.Batches;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.range.Ranges;
import io.stillframe.repair.RepairDesk;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** Wires one node's part in backups, feeds, imports and repairs: its exports and loads and, while it leads the metadata group, the jobs themselves. */
public final class BackupService implements AutoCloseable {
    /** Pages have threads of their own, so that a hung destination cannot keep other jobs from reading. */
    private static final int PAGE_THREADS = 8;

    /** For each collection that is in use. */
    private static final int TRANSFER_THREADS = 12;

    private static final int COORDINATOR_THREADS = 6;

    private final Admission admission;
    private final Exporter exporter;
    private final Loader loader;
    private final TaskHost tasks;
    private final WorkHost work;

    private BackupService(
            Environment environment,
            Governor governor,
            Cluster cluster,
            Ranges ranges,
            Function<Request, CompletableFuture<Response>> sender,
            Function<String, Destination> destinations,
            KeySource keySource,
            BooleanSupplier diskIsFull) {
        Loop loop = cluster.loop();
        Function<String, EncryptionKey> keys = place -> {
            if (KeySource.isOfCommand(place) && !cluster.has(Feature.KEY_COMMANDS)) {
                throw ArchiveException.refused(
                        String.valueOf(Feature.KEY_COMMANDS.refusal().getMessage()));
            }
            return keySource.read(place);
        };
        Archives transfers = new Archives(
                new CollectionThreads(
                        loop, () -> environment.newBackgroundWorkers("backup-transfer", TRANSFER_THREADS)),
                destinations,
                keys);
        Archives coordinating = new Archives(
                new CollectionThreads(loop, () -> environment.newWorkers("backup-coordinator", COORDINATOR_THREADS)),
                destinations,
                keys);
        admission = new Admission(
                loop,
                environment.newBackgroundWorkers("export", PAGE_THREADS),
                ranges.sealedData(),
                governor,
                limits(cluster.settings()));
        exporter = new Exporter(
                ranges.sealedData(),
                new SecondOpinions(cluster, ranges),
                admission,
                transfers,
                environment.memory().budget(Share.UPLOADS),
                environment.newRandom());
        loader = new Loader(
                cluster,
                ranges,
                environment.newRandom(),
                transfers,
                sender,
                environment.memory().budget(Share.RESTORES),
                environment.memory().budget(Share.UNDOING),
                () -> governor.newFlow(Urgency.RESTORE));
        loader.meetDemand(new Archives(
                new CollectionThreads(loop, () -> environment.newWorkers("piece", PieceLoader.THREADS)),
                destinations,
                keys));
        loader.acceptParcels(diskIsFull);
        OlderWrites.serve(
                cluster,
                ranges.sealedData(),
                transfers,
                sender,
                environment.memory().budget(Share.RESTORES));
        Batches.serve(
                cluster,
                loader,
                transfers.threads(),
                environment.memory().budget(Share.RESTORES),
                environment::newRandom);
        tasks = new TaskHost(
                cluster,
                transfers,
                governor,
                environment.memory().budget(Share.RESTORES),
                location -> TrialProcess.of(
                        location.uri(),
                        location.keyFile(),
                        keySource,
                        Path.of(System.getProperty("java.io.tmpdir")),
                        true),
                environment.newRandom());
        work = new WorkHost(cluster, (kind, assignment) -> newWorker(kind, assignment, ranges));
        SecondReadings.serve(cluster, ranges, admission);
        SwitchoverService.serve(cluster, sender);
        ChangeSurvey.serve(cluster, ranges);
        RepairDesk.serve(cluster, ranges, transfers);
        DestinationCheck.serve(cluster, transfers);
        Succession.serve(
                cluster,
                new Archives(
                        new CollectionThreads(loop, () -> environment.newWorkers("backup-look", 1)),
                        destinations,
                        keys));
        cluster.whenLeading(leader -> {
            Term term = new Term(
                    cluster,
                    leader,
                    coordinating,
                    sender,
                    ranges::now,
                    ranges::isClockSet,
                    environment::steadyNanos,
                    environment.newRandom());
            RepairDesk.lead(term, Scheduler.start(term), ranges.timelines().clock());
        });
    }

    /**
     * Call this on the control loop, before the node can lead. All else, {@link #close()} too, is on the cluster's own.
     *
     * @param sender routes a request to its range's leader, as the client's {@code send} does
     * @param destinations opens a collection's URI, such as {@code Destinations::open}
     */
    public static BackupService start(
            Environment environment,
            Governor governor,
            Cluster cluster,
            Ranges ranges,
            Function<Request, CompletableFuture<Response>> sender,
            Function<String, Destination> destinations,
            KeySource keySource,
            BooleanSupplier diskIsFull) {
        BackupService service = new BackupService(
                environment,
                governor,
                cluster,
                ranges,
                request -> Futures.on(cluster.loop(), sender.apply(request)),
                destinations,
                keySource,
                diskIsFull);
        cluster.watchSettings(service::configure);
        cluster.reportExports(() -> new NodeStatus.Exports(
                service.admission.running(), service.exporter.queued(), service.admission.scannedBytes()));
        acceptCalls(cluster);
        return service;
    }

    /** Call this on the control loop. Feeds read through the same queue as exports. */
    public void serveFeeds(Environment environment, Cluster cluster, Ranges ranges, ChangeFeed.Clock clock) {
        ChangeFeed.serve(cluster, ranges, admission, environment.memory().budget(Share.FEEDS), clock);
    }

    /** Prepares the messages and rows of jobs, so that the first job does not hold up its loop. It takes a while. */
    public static void rehearse() {
        Stream.of(
                        JobCalls.CreateBackup.class,
                        JobCalls.StartRestore.class,
                        JobCalls.ShowJob.class,
                        JobInfo.class,
                        Job.class)
                .forEach(Json::prepare);
        WorkHost.CALL_TYPES.forEach(Json::prepare);
        Loader.CALL_TYPES.forEach(Json::prepare);
        SwitchoverService.rehearse();
    }

    @Override
    public void close() {
        work.close();
        tasks.close();
        admission.close();
    }

    private static void acceptCalls(Cluster cluster) {
        cluster.forwardToLeader(JobCalls.CreateBackup.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.StartRestore.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.RestoreCluster.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.RestoreOnline.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.StartStandby.class, Role.ADMIN);
        cluster.forwardToLeader(RejoinCalls.StartRejoin.class, Role.ADMIN);
        cluster.forwardToLeader(RejoinCalls.ShowRejoin.class, Role.ADMIN);
        cluster.forwardToLeader(RejoinCalls.ConfirmSaved.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.PromoteJob.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.ReplaceKeys.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.DryRunReplace.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.RestoreInto.class, Role.ADMIN);
        cluster.forwardToLeader(ImportCalls.StartImport.class, Role.ADMIN);
        cluster.forwardToLeader(ImportCalls.ListMissingRows.class, Role.ADMIN);
        cluster.forwardToLeader(FindOrigin.class, Role.READ);
        cluster.forwardToLeader(RecoveryCalls.ListSavedUnsettled.class, Role.ADMIN);
        cluster.forwardToLeader(RecoveryCalls.DeclareSuccessor.class, Role.ADMIN);
        cluster.forwardToLeader(RecoveryCalls.Reopen.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.StartFingerprint.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.FingerprintSpan.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.RestoreSpan.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.ShowJob.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.ShowCoverage.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.ListJobs.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.PauseJob.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.ResumeJob.class, Role.ADMIN);
        cluster.forwardToLeader(JobCalls.CancelJob.class, Role.ADMIN);
        cluster.forwardToLeader(ScheduleCalls.CreateSchedule.class, Role.ADMIN);
        cluster.forwardToLeader(ScheduleCalls.CreateMergingSchedule.class, Role.ADMIN);
        cluster.forwardToLeader(ScheduleCalls.AddSchedule.class, Role.ADMIN);
        cluster.forwardToLeader(ScheduleCalls.AlterSchedule.class, Role.ADMIN);
        cluster.forwardToLeader(ScheduleCalls.DropSchedule.class, Role.ADMIN);
        cluster.forwardToLeader(ScheduleCalls.PauseSchedule.class, Role.ADMIN);
        cluster.forwardToLeader(ScheduleCalls.ResumeSchedule.class, Role.ADMIN);
        cluster.forwardToLeader(ScheduleCalls.ChangeKey.class, Role.ADMIN);
        cluster.forwardToLeader(ScheduleCalls.ListSchedules.class, Role.ADMIN);
    }

    private Worker newWorker(Work kind, Assignment assignment, Ranges ranges) {
        return switch (kind) {
            case Work.Export export -> exporter.start(export, assignment);
            case Work.Hash hash -> exporter.start(hash, assignment);
            case Work.Load load -> loader.start(load, assignment);
            case Work.Update update -> loader.start(update, assignment);
            case Work.Replace replace -> loader.start(replace, assignment);
            case Work.Revert revert -> loader.start(revert, assignment);
            case Work.Expire expire -> loader.start(expire, assignment, ranges::now);
            case Work.Erase erase -> loader.start(erase, assignment);
        };
    }

    private void configure(Settings settings) {
        admission.configure(limits(settings));
        tasks.configure(settings.get(Setting.EXPORT_RATE), settings.get(Setting.EXPORT_ADAPTIVE));
        loader.configure(settings.get(Setting.RESTORE_RATE), settings.get(Setting.RESTORE_ADAPTIVE));
    }

    private static ExportLimits limits(Settings settings) {
        return new ExportLimits(
                settings.get(Setting.EXPORT_SLOTS),
                settings.get(Setting.EXPORT_RATE),
                Math.max(settings.get(Setting.EXPORT_RATE), settings.get(Setting.RESTORE_RATE)),
                Math.toIntExact(settings.get(Setting.EXPORT_PAGE_SIZE)),
                settings.get(Setting.EXPORT_ADAPTIVE));
    }
}
