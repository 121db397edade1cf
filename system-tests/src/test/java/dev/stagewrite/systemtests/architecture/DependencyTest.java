package dev.stagewrite.systemtests.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enforces the dependency rules of docs/architecture.md on the compiled classes. */
class DependencyTest {

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.stagewrite");

  @ParameterizedTest
  @CsvSource({
    "core, core",
    "store, store",
    "engine, core",
    "sql, core|engine",
    "parquet, core|engine",
    "input, core|engine|parquet",
    "plan, core|engine|parquet|input",
    "exchange, core|engine|plan",
    "planner, core|engine|parquet|input|plan|exchange|sql",
    "executor, core|engine|parquet|input|plan|exchange",
    "query, core|engine|parquet|input|plan|exchange|sql|planner|executor",
    "cluster, core|engine|parquet|input|plan|exchange|sql|planner|executor|query",
    "flight, core|engine|sql|planner|query|cluster"
  })
  void moduleDependsOnlyOnAllowedModules(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAPackage("dev.stagewrite." + module + "..")
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("dev.stagewrite..")
                .and(
                    JavaClass.Predicates.resideOutsideOfPackage(
                        "dev.stagewrite.[" + module + "|" + allowedModules + "]..")))
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycle() {
    slices().matching("dev.stagewrite.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void onlyEngineAndTableFunctionsUseDuckDb() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "dev.stagewrite.engine..",
            "dev.stagewrite.parquet.scan",
            "dev.stagewrite.exchange.block")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.duckdb..")
        .check(CLASSES);
  }

  @Test
  void onlyProtocolPackagesMoveVersionPointer() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "dev.stagewrite.core.job",
            "dev.stagewrite.core.commit",
            "dev.stagewrite.core.maintenance")
        .should()
        .callMethod(Table.class, "applyUpdate", PointerUpdate.class)
        .check(CLASSES);
  }

  @Test
  void onlyMaintenanceDeletesObjects() {
    noClasses()
        .that()
        .resideOutsideOfPackages("dev.stagewrite.core.storage", "dev.stagewrite.core.maintenance")
        .should()
        .callMethodWhere(
            DescribedPredicate.describe(
                "ObjectStore.deleteObjects",
                (JavaMethodCall call) ->
                    call.getName().equals("deleteObjects")
                        && call.getTargetOwner().isAssignableTo(ObjectStore.class)))
        .check(CLASSES);
  }
}
