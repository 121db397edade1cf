package dev.stagewrite.exchange;

/** Identifies the index of 256 consecutive producers of a stage's direct exchange. */
public record IndexGroupId(int stageIndex, int groupIndex) {}
