package io.stillframe.slow;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Who is to answer for a node's waits for its cores, its collector and its disk, in one period. Each figure is a share of such a wait.
 *
 * @param cores by who had them meanwhile
 * @param withoutCore of all time, for which its serving threads waited for one
 * @param longestWaitNanos the longest such wait in an average second
 */
record Machine(
        Map<Taker, Double> cores,
        double backupsGarbage,
        double backupsDisk,
        double withoutCore,
        double longestWaitNanos) {
    /** What has the cores on good days too is a smaller part of why this one is bad. */
    private static final double WEIGHT_OF_USUAL_USE = 0.25;

    enum Taker {
        BACKUPS,
        COLLECTOR,
        UPKEEP,
        REQUESTS,
        OTHER_PROCESSES
    }

    /** The lists have all the cluster's nodes on the same cores and the same disk, this one included. */
    static Machine of(SlowCalls.Period node, List<SlowCalls.Period> onCores, List<SlowCalls.Period> onDisk) {
        Usage own = node.usage();
        Map<Taker, Double> cores =
                takers(own, onCores.stream().map(SlowCalls.Period::usage).toList());
        Map<Taker, Double> usual = takers(
                node.usual(), onCores.stream().map(SlowCalls.Period::usual).toList());
        cores.replaceAll(
                (taker, used) -> used - (1 - WEIGHT_OF_USUAL_USE) * Math.min(used, usual.getOrDefault(taker, 0.0)));
        double all = cores.values().stream().mapToDouble(used -> used).sum();
        cores.replaceAll((_, used) -> used / all);
        double ownBackups = own.rate(Usage.Figure.BACKUP_NANOS);
        double ownWork = ownBackups + own.rate(Usage.Figure.SERVING_NANOS) + own.rate(Usage.Figure.UPKEEP_NANOS);
        return new Machine(
                cores,
                ownWork == 0 ? 0 : ownBackups / ownWork,
                diskShare(own, onDisk.stream().map(SlowCalls.Period::usage).toList()),
                own.rate(Usage.Figure.WITHOUT_CORE_NANOS),
                own.rate(Usage.Figure.LONGEST_WAIT_NANOS) * Watch.SLOT.toNanos());
    }

    private static Map<Taker, Double> takers(Usage own, List<Usage> onCores) {
        double jobs = sum(onCores, Usage.Figure.JOBS_NANOS);
        boolean backupsWork = onCores.stream().anyMatch(Usage::hasBackupWork);
        double backups = sum(onCores, Usage.Figure.BACKUP_NANOS) + (backupsWork ? jobs : 0);
        double collector = sum(onCores, Usage.Figure.COLLECTOR_NANOS);
        double upkeep = sum(onCores, Usage.Figure.UPKEEP_NANOS) + (backupsWork ? 0 : jobs);
        double serving = sum(onCores, Usage.Figure.SERVING_NANOS);
        double others = own.rate(Usage.Figure.BUSY_NANOS) - backups - collector - upkeep - serving;
        // Requests come in short pieces, so they keep each other from a core only when they nearly fill the machine.
        double load = Math.min(1, serving / Math.max(1, own.rate(Usage.Figure.CORE_NANOS)));
        return new EnumMap<>(Map.of(
                Taker.BACKUPS, backups,
                Taker.COLLECTOR, collector,
                Taker.UPKEEP, upkeep,
                Taker.REQUESTS, Math.max(Double.MIN_NORMAL, serving * load),
                Taker.OTHER_PROCESSES, Math.max(0, others)));
    }

    /** The chance that a request finds the device at work for a backup. A collection may be on another device. */
    private static double diskShare(Usage own, List<Usage> onDisk) {
        double all = own.rate(Usage.Figure.DISK_BYTES);
        double backups = Math.min(sum(onDisk, Usage.Figure.BACKUP_BYTES), all - sum(onDisk, Usage.Figure.OTHER_BYTES));
        return backups <= 0 ? 0 : backups / all * Math.min(1, own.rate(Usage.Figure.DISK_QUEUE_NANOS));
    }

    private static double sum(List<Usage> nodes, Usage.Figure figure) {
        return nodes.stream().mapToDouble(usage -> usage.rate(figure)).sum();
    }
}
