package io.stillframe.workload;

import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts errors and wrong answers, and keeps the first few of each. */
final class Problems {
    private static final int EXAMPLES_MAX = 10;

    final Map<String, Long> errorsByCode = new TreeMap<>();
    final List<String> errorExamples = new ArrayList<>();
    final List<String> wrongExamples = new ArrayList<>();
    long wrongAnswers;

    void add(Throwable failure) {
        if (Futures.unwrap(failure) instanceof WrongAnswer wrong) {
            addWrongAnswers(1, List.of(String.valueOf(wrong.getMessage())));
        } else {
            addErrors(Map.of(Futures.codeOf(failure).name(), 1L), List.of(Futures.messageOf(failure)));
        }
    }

    void add(Problems other) {
        addErrors(other.errorsByCode, other.errorExamples);
        addWrongAnswers(other.wrongAnswers, other.wrongExamples);
    }

    void addErrors(Map<String, Long> countsByCode, List<String> examples) {
        countsByCode.forEach((code, count) -> errorsByCode.merge(code, count, Long::sum));
        keepFirst(examples, errorExamples);
    }

    void addWrongAnswers(long count, List<String> examples) {
        wrongAnswers += count;
        keepFirst(examples, wrongExamples);
    }

    long errors() {
        return errorsByCode.values().stream().mapToLong(Long::longValue).sum();
    }

    private static void keepFirst(List<String> examples, List<String> kept) {
        for (String example : examples) {
            if (kept.size() < EXAMPLES_MAX && !kept.contains(example)) {
                kept.add(example);
            }
        }
    }
}
