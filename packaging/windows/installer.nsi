; The Windows app's installer. "make windows" defines VERSION, APP and OUT.
; It installs for one user, so only the browsers' policies need an administrator. It registers
; no handler for larchway:// links, since any web page could then hand the app one.

Target amd64-unicode
Name Larchway
OutFile "${OUT}"
InstallDir "$LOCALAPPDATA\Programs\Larchway"
RequestExecutionLevel user
ManifestDPIAware true
SetCompressor /SOLID lzma
AllowSkipFiles off
BrandingText "Larchway ${VERSION}"

!include LogicLib.nsh
!include MUI2.nsh

!define WINDOWS_KEY "Software\Microsoft\Windows\CurrentVersion"
!define UNINSTALL_KEY "${WINDOWS_KEY}\Uninstall\Larchway"

!define MUI_ICON cmd/larchway-windows/icons/on.ico
!define MUI_UNICON cmd/larchway-windows/icons/on.ico
!define MUI_FINISHPAGE_RUN "$INSTDIR\Larchway.exe"
!define MUI_FINISHPAGE_NOREBOOTSUPPORT
!insertmacro MUI_PAGE_WELCOME
!insertmacro MUI_PAGE_INSTFILES
!insertmacro MUI_PAGE_FINISH
!insertmacro MUI_UNPAGE_CONFIRM
!insertmacro MUI_UNPAGE_INSTFILES

; Our own texts come from the catalogue.
!macro Text LANGUAGE TAG KEY
  !searchparse /file "client/texts/${TAG}.json" '"${KEY}": "' FOUND '"'
  LangString ${KEY} ${LANG_${LANGUAGE}} "${FOUND}"
!macroend
!macro Language LANGUAGE TAG
  !insertmacro MUI_LANGUAGE ${LANGUAGE}
  !insertmacro Text ${LANGUAGE} ${TAG} installer_forget
  !insertmacro Text ${LANGUAGE} ${TAG} installer_cannot_quit
  !insertmacro Text ${LANGUAGE} ${TAG} installer_ask_calls
  !insertmacro Text ${LANGUAGE} ${TAG} installer_calls_leak
  !insertmacro Text ${LANGUAGE} ${TAG} installer_policies_stay
!macroend
!insertmacro Language English en
!insertmacro Language Russian ru
!insertmacro Language Farsi fa
!insertmacro Language SimpChinese zh

; RemoveApp ends the app and deletes its program. Even after a crash, that puts the system's proxy back.
!macro RemoveApp
  ${If} ${FileExists} "$INSTDIR\Larchway.exe"
    StrCpy $0 1
    ExecWait '"$INSTDIR\Larchway.exe" --quit' $0
    ${If} $0 != 0
    ${AndIfNot} ${Cmd} `MessageBox MB_YESNO|MB_DEFBUTTON2|MB_ICONEXCLAMATION "$(installer_cannot_quit)" /SD IDNO IDYES`
      Abort
    ${EndIf}
    ${For} $0 1 50 ; its process may take a moment longer to end
      Delete "$INSTDIR\Larchway.exe"
      ${IfNot} ${FileExists} "$INSTDIR\Larchway.exe"
        ${Break}
      ${EndIf}
      Sleep 200
    ${Next}
  ${EndIf}
!macroend

; Policies has the app set or remove the browsers' policies. $0 is then 0 if they are as wanted.
!macro Policies CHANGE
  ExpandEnvStrings $1 '--${CHANGE}-policies "%USERDOMAIN%\%USERNAME%"'
  StrCpy $0 1
  ExecWait '"$INSTDIR\Larchway.exe" $1' $0
!macroend

; ElevatedPolicies follows a Policies that failed. An elevated program's outcome is not reported, so it looks again.
!macro ElevatedPolicies CHANGE
  ExecShellWait runas "$INSTDIR\Larchway.exe" $1
  !insertmacro Policies ${CHANGE}
!macroend

Section
  !insertmacro RemoveApp
  SetOutPath "$INSTDIR"
  File "${APP}"
  File /oname=Larchway.ico cmd/larchway-windows/icons/on.ico
  File /oname=LICENSE.txt LICENSE
  WriteUninstaller "$INSTDIR\Uninstall.exe"
  CreateShortcut "$SMPROGRAMS\Larchway.lnk" "$INSTDIR\Larchway.exe" "" "$INSTDIR\Larchway.ico"

  WriteRegStr HKCU "${UNINSTALL_KEY}" DisplayName Larchway
  WriteRegStr HKCU "${UNINSTALL_KEY}" DisplayVersion "${VERSION}"
  WriteRegStr HKCU "${UNINSTALL_KEY}" DisplayIcon "$INSTDIR\Larchway.ico"
  WriteRegStr HKCU "${UNINSTALL_KEY}" UninstallString '"$INSTDIR\Uninstall.exe"'
  WriteRegStr HKCU "${UNINSTALL_KEY}" QuietUninstallString '"$INSTDIR\Uninstall.exe" /S'
  WriteRegDWORD HKCU "${UNINSTALL_KEY}" NoModify 1
  WriteRegDWORD HKCU "${UNINSTALL_KEY}" NoRepair 1

  !insertmacro Policies set
  ${If} $0 != 0
  ${AndIf} ${Cmd} `MessageBox MB_YESNO|MB_ICONQUESTION "$(installer_ask_calls)" /SD IDYES IDYES`
    !insertmacro ElevatedPolicies set
  ${EndIf}
  ${If} $0 != 0
    MessageBox MB_OK|MB_ICONEXCLAMATION "$(installer_calls_leak)" /SD IDOK
  ${EndIf}
SectionEnd

Section Uninstall
  !insertmacro Policies remove
  ${If} $0 != 0
    !insertmacro ElevatedPolicies remove
  ${EndIf}
  ${If} $0 != 0
    MessageBox MB_OK|MB_ICONEXCLAMATION "$(installer_policies_stay)" /SD IDOK
  ${EndIf}
  !insertmacro RemoveApp
  ; A link may be hard to get again, so it goes only if the user says so.
  ${If} ${Cmd} `MessageBox MB_YESNO|MB_DEFBUTTON2|MB_ICONQUESTION "$(installer_forget)" /SD IDNO IDYES`
    RMDir /r "$APPDATA\larchway"
  ${EndIf}
  DeleteRegValue HKCU "${WINDOWS_KEY}\Run" Larchway
  DeleteRegValue HKCU "${WINDOWS_KEY}\RunOnce" Larchway
  DeleteRegKey HKCU "${UNINSTALL_KEY}"
  Delete "$SMPROGRAMS\Larchway.lnk"
  Delete "$INSTDIR\Larchway.ico"
  Delete "$INSTDIR\LICENSE.txt"
  Delete "$INSTDIR\Uninstall.exe"
  RMDir "$INSTDIR"
SectionEnd
