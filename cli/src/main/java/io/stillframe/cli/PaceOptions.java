package io.stillframe.cli;

import io.stillframe.backup.api.Pace;
import io.stillframe.meta.Units;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** How fast a backup goes. A command takes these as a group, of which only one may be given. */
final class PaceOptions {
    static final String RATE_HELP = "The most bytes a second that a node scans for a backup, such as 20MiB.";
    static final String DEADLINE_HELP = "Go as fast as it takes to end a backup this long after its start, such as 6h.";

    @Option(names = "--rate", paramLabel = "SIZE", converter = AtMost.class, description = RATE_HELP)
    @Nullable
    Pace rate;

    @Option(names = "--deadline", paramLabel = "AGE", converter = Within.class, description = DEADLINE_HELP)
    @Nullable
    Pace deadline;

    /** The group is null if neither was given. */
    static Pace of(@Nullable PaceOptions given) {
        Pace pace = given == null ? null : given.rate != null ? given.rate : given.deadline;
        return pace == null ? Pace.USUAL : pace;
    }

    static final class AtMost implements ITypeConverter<Pace> {
        @Override
        public Pace convert(String text) throws Exception {
            return Arguments.checked(rate -> Pace.atMost(Units.parseRate(rate))).convert(text);
        }
    }

    static final class Within implements ITypeConverter<Pace> {
        @Override
        public Pace convert(String text) throws Exception {
            return Arguments.checked(age -> Pace.within(Units.parseDuration(age)))
                    .convert(text);
        }
    }
}
