@echo off
rem Runs the Baltic Relay command line on Windows.
rem Environment: JAVA_HOME selects the JVM, and BALTIC_JAVA_OPTS adds JVM options.
setlocal DisableDelayedExpansion
set "library=%~dp0..\lib"
set java=java
if defined JAVA_HOME set "java=%JAVA_HOME%\bin\java"

set options=node-jvm.options
for %%c in (workload plot simulate experiment fleet demo bench) do if "%~1"=="%%c" set options=testbed-jvm.options

rem The JVM reads its arguments in the ANSI code page, and its environment in Unicode.
set BALTIC_COMMAND_LINE=%*
"%java%" "@%library%\%options%" "-Djava.library.path=%library%\native" %BALTIC_JAVA_OPTS% -cp "%library%\baltic.jar" io.balticrelay.cli.Main
exit /b %ERRORLEVEL%
